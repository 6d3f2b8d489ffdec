//! The one command. Each subcommand has a module of its own.

#![deny(clippy::print_stdout, clippy::print_stderr)]

mod app;
mod bench;
mod check;
mod demo;
mod faults;
mod files;
mod launch;
mod modem_args;
mod node;
mod output;
mod pi;
mod plan;
mod post;
mod radio;
mod region;
mod release;
mod report;
mod run;
mod scenario;
mod sim;
mod site;
mod spool;
mod status;
mod stick;
mod terminal;
mod watch;

use std::process::ExitCode;

use clap::Parser;

use crate::output::complain;

/// A private messenger that keeps a region talking when its internet fails.
#[derive(Parser)]
#[command(name = "harbor", version)]
enum Command {
    /// Play a village storm on real processes, and check it
    Demo(demo::Args),
    /// The resident's app: a chat page in the browser, and commands for scripts
    App(app::Args),
    /// Run one relay, gateway or radio node
    Node(node::Args),
    /// Run a post office, which carries residents' postcards to and from email and SMS
    Post(post::Args),
    /// Run a node from the newest signed release that has passed its trial
    Launch(launch::Args),
    /// Sign a new program, give it to the network, and switch the region to it
    #[command(subcommand)]
    Release(release::Args),
    /// Show a running node's links, queues and store
    Status(status::Args),
    /// Show the whole network's health, as any one gateway knows it
    Watch(watch::Args),
    /// Copy a running node's waiting bundles to a USB stick
    Export(stick::ExportArgs),
    /// Give a running node the bundles on a USB stick
    Import(stick::ImportArgs),
    /// Import, validate, key and sign a region, and write its nodes' configurations
    Region(region::Args),
    /// As a deputy, link a node to the network through a new satellite terminal
    Terminal(terminal::Args),
    /// Try modems, before any region uses them
    #[command(subcommand)]
    Radio(radio::Args),
    /// Design a network that carries a storm, or say what to add to yours
    Design(plan::Args),
    /// The earlier name of `design`
    #[command(mut_arg("spares", |arg| arg.alias(None).long("spares").visible_alias("redundant-links")))]
    Plan(plan::Args),
    /// Turn a node's folder into all that a fresh Raspberry Pi needs
    Pi(pi::Args),
    /// Write the web site from which residents install the app on their phones
    Site(site::Args),
    /// Play a scenario on real processes, in real time
    Run(run::Args),
    /// Play a scenario in virtual time
    Sim(sim::Args),
    /// Write one of the project's scenarios
    Scenario(scenario::Args),
    /// Check a history against the five promises
    Check(check::Args),
    /// Play random regions through random faults, and check each
    Faults(faults::Args),
    /// Draw a run as one HTML page
    Report(report::Args),
    /// Measure one real node on this machine
    Bench(bench::Args),
}

/// An error is the user's to fix, so it is printed with its causes and without a backtrace.
fn main() -> ExitCode {
    dispatch(Command::parse()).unwrap_or_else(|error| {
        complain(format_args!("error: {error:#}"));
        ExitCode::FAILURE
    })
}

fn dispatch(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo(args) => demo::run(args),
        Command::App(args) => app::run(args),
        Command::Node(args) => node::run(args),
        Command::Post(args) => post::run(args),
        Command::Launch(args) => launch::run(args),
        Command::Release(args) => release::run(args),
        Command::Status(args) => status::run(args),
        Command::Terminal(args) => terminal::run(args),
        Command::Watch(args) => watch::run(args),
        Command::Export(args) => stick::export(args),
        Command::Import(args) => stick::import(args),
        Command::Region(args) => region::run(args),
        Command::Radio(args) => radio::run(args),
        Command::Pi(args) => pi::run(args),
        Command::Site(args) => site::run(args),
        Command::Design(args) | Command::Plan(args) => plan::run(args),
        Command::Run(args) => run::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Scenario(args) => scenario::run(args),
        Command::Check(args) => check::run(args),
        Command::Faults(args) => faults::run(args),
        Command::Report(args) => report::run(args),
        Command::Bench(args) => bench::run(args),
    }
}
