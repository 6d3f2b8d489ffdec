//! Starting the client: from the store, with a new identity, or from a backup.

use std::time::Duration;

use harbor_client::{Client, Identity, LONGEST_NAME_BYTES};

use harbor_region::PlanError;

use super::{Engine, Now, Region};
use crate::api::Problem;
use crate::store::{Profile, Run, Store};

impl Engine {
    pub(super) fn load(&mut self) -> Result<(), Problem> {
        self.load_as(None)
    }

    /// With the age of the backup, if this is a move.
    fn load_as(&mut self, moved: Option<Duration>) -> Result<(), Problem> {
        let Profile { plan, identity, name, is_restored, is_walk_up, is_moved_out, shares_name, gives_name } =
            self.store.profile()?;
        self.region = plan.map(|plan| Region::open(&plan)).transpose().map_err(Problem::storage)?;
        (self.name, self.is_walk_up, self.is_moved_out) = (name, is_walk_up, is_moved_out);
        (self.shares_name, self.gives_name) = (shares_name, gives_name);
        self.me = identity.as_ref().map(Identity::card);
        if let Some(mut identity) = identity {
            identity.is_walk_up = is_walk_up;
            let mut client =
                Client::open_on_device(identity, self.store.clone(), crate::random(), self.reading)?;
            client.set_machine(self.machine.clone().or(self.store.device_name()?).as_deref());
            client.assume_family(self.store.family()?)?;
            self.now = client.read_clocks(self.reading);
            self.now = self.boot.map_or(self.now, |boot| client.set_boot(self.now, boot));
            if is_restored {
                match moved {
                    Some(age) => client.moved_in(self.now, age)?,
                    None => client.restored_from_backup(self.now)?,
                }
                client.drive(self.now)?;
                self.store.finish_restore()?;
            }
            self.client = Some(client);
        }
        self.adopt_plan()?;
        self.failure = None;
        Ok(())
    }

    /// As [`Client::set_machine`]. Call it before the engine has a link. With no name, the store has one of its own.
    pub fn set_machine(&mut self, machine: Option<Vec<u8>>) {
        if let Some((client, name)) = self.client.as_mut().zip(machine.as_deref()) {
            client.set_machine(Some(name));
        }
        self.machine = machine;
    }

    /// As [`Client::set_boot`]. Call it after opening.
    pub fn set_boot(&mut self, boot: u64) {
        self.boot = Some(boot);
        self.now = self.client.as_mut().map_or(self.now, |client| client.set_boot(self.now, boot));
    }

    pub fn last_run(&self) -> Result<Option<Run>, Problem> {
        Ok(self.store.last_run()?)
    }

    /// A store that is a copy goes on as a backup would. No reserve is spent on noting a run.
    pub fn begin_run(&mut self, now: Now, run: &Run, is_copy: bool) -> Result<(), Problem> {
        if !is_copy || self.me.is_none() {
            return Ok(self.store.set_run(run, false)?);
        }
        self.step(now, |engine| {
            engine.store.take_over()?;
            engine.store.forget_device_name()?;
            engine.store.set_run(run, true)?;
            engine.load()
        })
    }

    pub(super) fn set_region(&mut self, signed: &[u8]) -> Result<(), Problem> {
        self.take_region(signed, Region::successor)
    }

    /// Once there is an identity, `follow` says whether the plan may replace the present one.
    pub(super) fn take_region(
        &mut self,
        signed: &[u8],
        follow: fn(&Region, &[u8]) -> Result<Region, PlanError>,
    ) -> Result<(), Problem> {
        if self.signed_plan()?.as_deref() == Some(signed) {
            return Ok(());
        }
        let identity = self.store.profile()?.identity;
        let region = match self.region.as_ref().filter(|_| identity.is_some()) {
            Some(current) => follow(current, signed),
            None => Region::open(signed),
        };
        let region = region.map_err(unusable_plan)?;
        self.store.set_plan(signed)?;
        self.run_in(region)
    }

    pub(super) fn run_in(&mut self, region: Region) -> Result<(), Problem> {
        if self.network.gateway().is_some_and(|node| !region.vouches_for(node)) {
            self.close_link();
        }
        if let Some(old) = self.region.replace(region) {
            self.revise_book(|book, plan| book.add_former(&old.plan, plan));
        }
        self.adopt_plan()?;
        self.ask_for_plan();
        Ok(())
    }

    pub(super) fn homes(&self) -> Result<Vec<String>, Problem> {
        let region = self.chosen_region()?;
        Ok(region.homes().map(|home| region.node_name(home)).collect())
    }

    pub(super) fn create_identity(
        &mut self,
        name: &str,
        home: &str,
        is_walk_up: bool,
    ) -> Result<(), Problem> {
        self.ensure_no_identity()?;
        self.store.set_identity(
            crate::random(),
            self.chosen_region()?.home_named(home)?,
            checked_name(name)?,
            is_walk_up,
        )?;
        self.load()
    }

    pub(super) fn rename(&mut self, name: &str) -> Result<(), Problem> {
        let name = checked_name(name)?;
        self.outdate_backup()?;
        self.store.set_name(name)?;
        self.name = name.to_owned();
        self.send_name_ahead()
    }

    pub(super) fn give_name(&mut self, is_given: bool) -> Result<(), Problem> {
        self.outdate_backup()?;
        self.store.set_gives_name(is_given)?;
        self.gives_name = is_given;
        Ok(())
    }

    pub(super) fn restore(&mut self, backup: &[u8], passphrase: &str) -> Result<(), Problem> {
        self.ensure_no_identity()?;
        let backup = Store::unseal(backup, passphrase)?;
        // An older plan may lack the desks, or trust a node that has been revoked since.
        if let (Some(ours), Some(theirs)) = (self.store.profile()?.plan, backup.profile()?.plan)
            && Region::open(&theirs).is_ok_and(|region| region.successor(&ours).is_ok())
        {
            backup.set_plan(&ours)?;
        }
        let moved = backup.profile()?.is_moved_out.then(|| self.age_of_move(&backup));
        self.store.restore(&backup)?;
        self.load_as(moved)
    }

    pub(super) fn chosen_region(&self) -> Result<&Region, Problem> {
        self.region.as_ref().ok_or_else(|| Problem::invalid("the app needs the region's signed plan first"))
    }

    /// Keys that are overwritten are gone for good.
    pub(super) fn ensure_no_identity(&self) -> Result<(), Problem> {
        match self.store.profile()?.identity {
            Some(_) => Err(Problem::invalid("this folder already has an identity; use another folder")),
            None => Ok(()),
        }
    }
}

/// A plan's own errors are in its operator's words.
fn unusable_plan(error: PlanError) -> Problem {
    match error {
        PlanError::NotAPlan => Problem::invalid("this is not a region plan; choose the file region.plan"),
        PlanError::Version(_) => Problem::invalid("this plan is of a later version; update the app"),
        PlanError::Stale { .. } => Problem::invalid("this plan is no newer than the one that the app has"),
        PlanError::Signature => Problem::invalid(error),
        _ => Problem::invalid(
            "this plan can’t follow the one that the app has; tell whoever runs your network",
        ),
    }
}

pub(super) fn checked_name(name: &str) -> Result<&str, Problem> {
    let name = name.trim();
    if name.is_empty() || name.len() > LONGEST_NAME_BYTES || name.contains(char::is_control) {
        return Err(Problem::invalid("a name is one line, and this one is empty or too long"));
    }
    Ok(name)
}
