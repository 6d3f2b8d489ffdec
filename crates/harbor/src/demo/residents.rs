//! Two residents and a dispatch desk whose real apps a newcomer can open in a browser.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use harbor_desktop::api::{Base64, Command, Conversation};
use harbor_desktop::{Folder, Page, Session};
use harbor_region::{Alerter, Desk, NodeId, NodeKind, OperatorKey, Plan, Region};
use harbor_scenario::Scenario;
use tempfile::TempDir;

use super::examples;
use super::office::Office;

const DESK: &str = "Village Dispatch";
const OFFICE: &str = "Village Post";

struct App {
    name: &'static str,
    home: NodeId,
    page: Page,
    session: Session,
}

pub(super) struct Residents {
    /// It stops before its app does.
    office: Option<Office>,
    apps: Vec<App>,
    /// The residents' copy of the plan. It has the ports that the nodes really took.
    plan: Plan,
    plan_file: PathBuf,
    operator: OperatorKey,
    /// The apps that make the example calls, once the nodes are up.
    callers: Vec<Session>,
    awaits_examples: bool,
    folders: TempDir,
}

impl Residents {
    /// The westmost gateway, the middle one and the eastmost.
    pub fn homes(region: &Region) -> [NodeId; 3] {
        let is_gateway = |&node: &NodeId| region.node(node).kind == NodeKind::Gateway;
        let mut gateways: Vec<_> = region.node_ids().filter(is_gateway).collect();
        gateways.sort_by(|&a, &b| region.node(a).x_km.total_cmp(&region.node(b).x_km));
        [0, gateways.len() / 2, gateways.len() - 1].map(|index| gateways[index])
    }

    /// Ana and Ben live at opposite ends of the region, and have each other's cards. Lists the desk in it.
    /// The nodes' keys come from the run's `seed`, and an app attaches only to a node whose key it knows.
    pub fn settle(scenario: &mut Scenario, seed: u64, out: &Path, has_office: bool) -> anyhow::Result<Self> {
        let region = &mut scenario.region;
        let [west, middle, east] = Self::homes(region);

        // A phone has the nodes' own plan, and a card is good only under the operator who signed that.
        let operator = harbor_run::operator(seed);
        let (folders, plan) = (tempfile::tempdir()?, Plan::with_seeded_keys(region.clone(), seed).0);
        let open = |name: &'static str, home| {
            let folder = Folder::open(&folders.path().join(name))?;
            let mut session = Session::open(&folder)?;
            session.call::<()>(&Command::SetRegion { plan: Base64(operator.sign(&plan)) })?;
            session.call::<()>(&Command::CreateIdentity {
                is_walk_up: false,
                name: name.into(),
                home: region.node(home).name.clone(),
            })?;
            anyhow::Ok(App { name, home, page: Page::serve(&folder, 0)?, session })
        };
        let [mut ana, mut ben, desk] = [open("Ana", west)?, open("Ben", east)?, open(DESK, middle)?];
        let post = has_office.then(|| open(OFFICE, middle)).transpose()?;
        introduce(&ana, &mut ben)?;
        introduce(&ben, &mut ana)?;
        let key = hex::FromHex::from_hex(&desk.session.me()?.key)?;
        region.desks.push(Desk { name: DESK.into(), key, home: desk.home });
        region.alerters.push(Alerter { name: DESK.into(), key });
        let (mut apps, mut office) = (vec![ana, ben, desk], None);
        if let Some(app) = post {
            let key = hex::FromHex::from_hex(&app.session.me()?.key)?;
            region.post_offices.push(Desk { name: OFFICE.into(), key, home: middle });
            office = Some(Office::start(&folders.path().join(OFFICE))?);
            apps.push(app);
        }
        Ok(Self {
            apps,
            office,
            plan: Plan::clone(&harbor_run::lab_plans(scenario, seed, seed).parts[0].plan),
            plan_file: out.join("region.plan"),
            operator,
            callers: Vec::new(),
            awaits_examples: false,
            folders,
        })
    }

    pub fn add_examples(&mut self, out: &Path) -> anyhow::Result<()> {
        self.awaits_examples = true;
        examples::draw_map(&self.plan.region, &Folder::open(&self.folders.path().join(DESK))?, out)
    }

    fn play_examples(&mut self, plan: &Command) -> anyhow::Result<()> {
        let region = &self.plan.region;
        for ((name, need, words), home) in examples::CALLS.into_iter().zip(Self::homes(region)) {
            let (mut session, home) =
                (Session::open(&Folder::open(&self.folders.path().join(name))?)?, region.node(home));
            session.call::<()>(plan)?;
            session.call::<()>(&Command::CreateIdentity {
                is_walk_up: false,
                name: name.into(),
                home: home.name.clone(),
            })?;
            examples::call(&mut session, home, need, words)?;
            self.callers.push(session);
        }
        examples::post_notices(&mut self.apps[2].session)
    }

    pub fn links(&self) -> String {
        let line = |app: &App| {
            let who = format!("{} at {}", app.name, self.plan.region.node(app.home).name);
            format!("  {who:<28} {}\n", app.page.link())
        };
        let outbox =
            self.office.iter().map(|it| format!("  {:<28} {}\n", "The post office's outbox", it.link()));
        self.apps.iter().filter(|it| it.name != OFFICE).map(line).chain(outbox).collect()
    }

    /// Where a phone joins.
    pub fn first_home(&self) -> NodeId {
        self.apps[0].home
    }

    pub fn plan_file(&self) -> &Path {
        &self.plan_file
    }

    /// A node takes a new port each time that it starts, and the apps learn of it from a new plan.
    pub fn locate(&mut self, node: NodeId, apps: SocketAddr) -> anyhow::Result<()> {
        let nodes = &mut self.plan.region.nodes;
        let is_news = nodes[node.index()].site.apps.replace(apps) != Some(apps);
        // With only some nodes known, the apps would attach away from home.
        if is_news && nodes.iter().all(|node| node.site.apps.is_some()) {
            self.plan.serial += 1;
            let signed = self.operator.sign(&self.plan);
            fs::write(&self.plan_file, &signed).context("cannot write the residents' plan")?;
            let command = Command::SetRegion { plan: Base64(signed) };
            let mut sessions = self.apps.iter_mut().map(|app| &mut app.session).chain(&mut self.callers);
            sessions.try_for_each(|session| session.call::<()>(&command))?;
            if std::mem::take(&mut self.awaits_examples) {
                self.play_examples(&command)?;
            }
        }
        Ok(())
    }
}

fn introduce(newcomer: &App, to: &mut App) -> anyhow::Result<()> {
    let card = newcomer.session.me()?.card.clone();
    to.session
        .call::<Conversation>(&Command::AddContact { card, name: String::new(), replace: false })
        .map(drop)
}
