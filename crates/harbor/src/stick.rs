//! `harbor export` and `harbor import`: a running node's bundles, to and from a folder on a stick.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use harbor_bundle::Lane;
use harbor_daemon::FilePort;
use harbor_file::{Input, LARGEST_FILE_BYTES, Output, Refusal, Request};

use crate::files;
use crate::output::{complain, say};
use crate::release;

const EXTENSION: &str = "bundles";
/// For the newest plan and the live alerts.
const BULLETINS_EXTENSION: &str = "bulletins";

/// An export takes these lanes, with those before them, from every node in turn. So no node's photos hold up
/// another's emergencies, on a slow link or a small stick.
const ROUNDS: [Lane; 3] = [Lane::UrgentReceipt, Lane::Receipt, Lane::Bulk];

#[derive(clap::Args)]
#[command(
    after_help = "It takes the mail of every node that this one reaches over IP. They keep their own copies, so a lost \
    stick loses nothing. The exit code is 1 if any mail was left out."
)]
pub struct ExportArgs {
    /// The running node's configuration file
    config: PathBuf,
    /// A folder on the stick. Files that are already there are left alone
    folder: PathBuf,
    /// The node that will import them. No other can
    #[arg(long, value_name = "NODE")]
    to: String,
    /// Also take bundles whose targets are no nearer to that node than to this one
    // It gains the mail that only the importer's fiber can take on, which has not been measured. It is off
    // because such a copy otherwise spends airtime on coming back. Use it when the importer has its fiber.
    // See journal/bugs/stick_for_evacuee.md.
    #[arg(long)]
    all: bool,
}

#[derive(clap::Args)]
#[command(
    after_help = "Importing twice does no harm. The exit code is 1 if anything for this node was left out."
)]
pub struct ImportArgs {
    /// The running node's configuration file
    config: PathBuf,
    /// The folder on the stick. Nothing in it is changed
    folder: PathBuf,
}

pub fn export(args: ExportArgs) -> anyhow::Result<ExitCode> {
    harbor_daemon::runtime()?.block_on(async {
        // A stick that is not mounted must not be mistaken for a folder to make.
        let numbers = unused_numbers(&files_in(&args.folder, EXTENSION)?);
        let mut port = FilePort::connect(&args.config).await?;
        let Output::Nodes(others) = port.ask(&Request::Nodes).await? else {
            bail!("the node answered another question")
        };
        let mut export =
            Export { args: &args, port, numbers, written: 0, files: 0, passed_over: 0, is_complete: true };
        let others = others.iter().map(String::as_str).filter(|&name| name != args.to);
        let mut sources = Vec::from_iter([None].into_iter().chain(others.map(Some)));
        for lane in ROUNDS {
            for source in std::mem::take(&mut sources) {
                let has_mail = lane != ROUNDS[0] || export.start(source).await?;
                if has_mail && export.take(source, lane).await? {
                    sources.push(source);
                }
            }
            if lane == ROUNDS[0] {
                export_bulletins(&mut export.port, &args.folder).await?;
            }
        }
        let Export { written, files, passed_over, is_complete, .. } = export;
        // Last, in case the stick fills up.
        let is_complete = release::stick::export(&args.config, &args.folder).await && is_complete;
        if passed_over > 0 {
            say!("Leaving {passed_over} bundles that are bound the other way (--all takes them)")?;
        }
        say!("Exported {written} bundles for {} in {files} files", args.to)?;
        Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    })
}

/// Another node's name, or `None` for the one that the stick is at.
type Source<'a> = Option<&'a str>;

struct Export<'a, N> {
    args: &'a ExportArgs,
    port: FilePort,
    numbers: N,
    written: u64,
    files: u64,
    passed_over: u64,
    is_complete: bool,
}

impl<N: Iterator<Item = u32>> Export<'_, N> {
    /// True if there is mail to take.
    async fn start(&mut self, source: Source<'_>) -> anyhow::Result<bool> {
        match self.ask(source, Input::Export { to: self.args.to.clone(), all: self.args.all }).await? {
            Some(Output::Started { bundles, passed_over }) => {
                self.passed_over += passed_over;
                Ok(bundles > 0)
            }
            Some(_) => bail!("the node answered another question"),
            None => Ok(false),
        }
    }

    /// False if the node can't be asked for more.
    async fn take(&mut self, source: Source<'_>, lane: Lane) -> anyhow::Result<bool> {
        while let Some(output) = self.ask(source, Input::Next(lane)).await? {
            match output {
                Output::File { bundles: 0, .. } => {}
                Output::File { bundles, contents } => {
                    let number = self.numbers.next().context("the folder has run out of file names")?;
                    let path = self.args.folder.join(format!("{number:08}.{EXTENSION}"));
                    files::write_new(&path, files::ORDINARY, &contents).with_context(|| {
                        format!(
                            "cannot write {}; the {} bundles before it are safe",
                            path.display(),
                            self.written
                        )
                    })?;
                    (self.written, self.files) = (self.written + bundles, self.files + 1);
                }
                Output::Finished { unreadable } => {
                    if unreadable > 0 {
                        self.leave_out(source, format_args!("its disk cannot read {unreadable} bundles"));
                    }
                    return Ok(true);
                }
                _ => bail!("the node answered another question"),
            }
        }
        Ok(false)
    }

    /// `None` if another node has refused, or is silent.
    async fn ask(&mut self, source: Source<'_>, input: Input) -> anyhow::Result<Option<Output>> {
        let request = match source {
            Some(name) => Request::At(name.into(), input),
            None => Request::Here(input),
        };
        match self.port.ask(&request).await? {
            Output::Refused(refusal) if source.is_none() => bail!(refusal),
            Output::Refused(refusal) => {
                self.leave_out(source, refusal);
                Ok(None)
            }
            output => Ok(Some(output)),
        }
    }

    fn leave_out(&mut self, source: Source<'_>, why: impl std::fmt::Display) {
        let node = source.map_or("this node".into(), |name| format!("{name:?}"));
        complain(format_args!("mail at {node} is left out: {why}"));
        self.is_complete = false;
    }
}

pub fn import(args: ImportArgs) -> anyhow::Result<ExitCode> {
    let has_release = harbor_release::Shelf::has_files(&args.folder);
    // Mail comes first, as a release may restart the node. But only the release can be sure that the node understands it.
    let mail = import_mail(&args, has_release);
    let is_whole = !has_release
        || harbor_daemon::runtime()?.block_on(release::stick::import(&args.config, &args.folder));
    mail.map(|code| if is_whole { code } else { ExitCode::FAILURE })
}

fn import_mail(args: &ImportArgs, has_release: bool) -> anyhow::Result<ExitCode> {
    harbor_daemon::runtime()?.block_on(async {
        let (paths, bulletins) =
            (files_in(&args.folder, EXTENSION)?, files_in(&args.folder, BULLETINS_EXTENSION)?);
        if has_release && paths.len() + bulletins.len() == 0 {
            return Ok(ExitCode::SUCCESS);
        }
        ensure!(paths.len() + bulletins.len() > 0, "{} has no .{EXTENSION} files", args.folder.display());
        let mut port = FilePort::connect(&args.config).await?;
        let has_bulletins = import_bulletins(&mut port, bulletins).await?;
        let (mut imported, mut files, mut is_whole) = import_bundles(&mut port, paths).await?;
        let mut is_complete = has_bulletins && is_whole;
        // Whoever imports a stick with nothing new wants it all again, and the node has now forgotten those files.
        if imported == 0 && is_whole {
            (imported, files, is_whole) = import_bundles(&mut port, files).await?;
            is_complete &= is_whole;
        }
        say!("Imported {imported} bundles from {} files", files.len())?;
        Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    })
}

/// Returns how many the node has taken, the files that were for it, and whether nothing was left out.
async fn import_bundles(
    port: &mut FilePort,
    paths: Vec<PathBuf>,
) -> anyhow::Result<(u64, Vec<PathBuf>, bool)> {
    let (mut imported, mut files, mut is_complete) = (0, Vec::new(), true);
    for path in paths {
        let problem = match read_bounded(&path) {
            Err(error) => error.to_string(),
            Ok(contents) => match port.ask(&Request::Here(Input::Import(contents.into()))).await? {
                Output::Imported { kept, left, is_failing } => {
                    imported += kept;
                    files.push(path.clone());
                    if left.is_empty() {
                        continue;
                    }
                    let why = if is_failing { "is failing, and has not kept" } else { "has no room for" };
                    format!("the store {why} {} bundles: import it again later", left.len())
                }
                // One stick may call at several nodes.
                Output::Refused(refusal @ Refusal::ForAnother(_)) => {
                    say!("Skipping {path:?}: {refusal}")?;
                    continue;
                }
                Output::Refused(refusal) => refusal.to_string(),
                _ => bail!("the node answered another question"),
            },
        };
        complain(format_args!("{path:?}: {problem}"));
        is_complete = false;
    }
    port.ask(&Request::EndImport).await?;
    Ok((imported, files, is_complete))
}

async fn export_bulletins(port: &mut FilePort, folder: &Path) -> anyhow::Result<()> {
    let Output::Bulletins(contents) = port.ask(&Request::ExportBulletins).await? else {
        bail!("the node answered another question")
    };
    let number = unused_numbers(&files_in(folder, BULLETINS_EXTENSION)?).next();
    let path = folder.join(format!(
        "{:08}.{BULLETINS_EXTENSION}",
        number.context("the folder has run out of file names")?
    ));
    files::write_new(&path, files::ORDINARY, &contents)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// False if any file was left out.
async fn import_bulletins(port: &mut FilePort, paths: Vec<PathBuf>) -> anyhow::Result<bool> {
    let (mut imported, mut is_complete) = (0, true);
    for path in paths {
        let problem = match read_bounded(&path) {
            Err(error) => error.to_string(),
            Ok(contents) => match port.ask(&Request::ImportBulletins(contents.into())).await? {
                Output::ImportedBulletins { new } => {
                    imported += new;
                    continue;
                }
                Output::Refused(refusal) => refusal.to_string(),
                _ => bail!("the node answered another question"),
            },
        };
        complain(format_args!("{path:?}: {problem}"));
        is_complete = false;
    }
    if imported > 0 {
        say!("Imported {imported} new alerts or plans")?;
    }
    Ok(is_complete)
}

/// In the order in which they were written, which puts the most urgent first. Hidden files, such as
/// the `._` twins that macOS leaves, are not ours.
fn files_in(folder: &Path, extension: &str) -> anyhow::Result<Vec<PathBuf>> {
    let list = || fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<_>>>();
    let mut paths = list().with_context(|| format!("cannot read the folder {}", folder.display()))?;
    paths.retain(|path| {
        let is_hidden = path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
        !is_hidden
            && path.extension().is_some_and(|found| found.eq_ignore_ascii_case(extension))
            // One that can't be looked at must be named when it can't be read.
            && fs::metadata(path).ok().is_none_or(|found| found.is_file())
    });
    paths.sort();
    Ok(paths)
}

fn unused_numbers(paths: &[PathBuf]) -> impl Iterator<Item = u32> + use<> {
    let highest = paths.iter().filter_map(|path| path.file_stem()?.to_str()?.parse().ok()).max();
    (highest.unwrap_or(0)..=u32::MAX).skip(1)
}

/// Reads one byte past the limit, so that the node refuses a longer file.
fn read_bounded(path: &Path) -> std::io::Result<Vec<u8>> {
    let mut contents = Vec::new();
    File::open(path)?.take(LARGEST_FILE_BYTES as u64 + 1).read_to_end(&mut contents)?;
    Ok(contents)
}
