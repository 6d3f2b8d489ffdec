//! A folder that is put back from a copy is a restore, and one that is only used or renamed is not.

use std::fs;
use std::path::Path;

use anyhow::Result;
use harbor_desktop::Folder;
use harbor_desktop::api::{Command, Content, Message, State};

use crate::town::Town;

fn copy(from: &Path, to: &Path) -> Result<()> {
    Folder::open(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}

#[test]
fn a_folder_that_is_put_back_repeats_no_draft_and_swallows_no_text() -> Result<()> {
    for (is_removed_first, is_from_before_runs) in [(true, false), (false, false), (false, true)] {
        let mut town = Town::dark()?;
        let (mut ana, mut ben) = town.friends()?;
        let draft = ana.say("Ben", "draft")?;
        drop(ana);
        copy(&town.path("Ana"), &town.path("copy"))?;
        if is_from_before_runs {
            harbor_engine::Database::open(town.path("copy/app.db"))?.execute("DELETE FROM run", [])?;
        }

        town.start_with_desks()?;
        let mut ana = town.open("Ana")?;
        [&mut ana, &mut ben].into_iter().try_for_each(|app| app.order(town.update()))?;
        ana.deliver("Ben", Content::Text("ok".into()))?;
        ben.await_change(|message| message.text.as_deref() == Some("draft"))?;
        drop(ana);
        if is_removed_first {
            fs::remove_dir_all(town.path("Ana"))?;
        }
        copy(&town.path("copy"), &town.path("Ana"))?;

        let mut ana = town.open("Ana")?;
        let messages = ana.messages("Ben")?;
        assert!(messages.iter().any(|line| (line.id, line.state) == (draft.id, State::Withheld)));
        ana.order(town.update())?;
        ana.deliver("Ben", Content::Text("ok".into()))?;
        assert_eq!(ben.texts("Ana")?, ["draft", "ok", "ok"]);

        drop(ana);
        let notices =
            town.open("Ana")?.messages("Ben")?.into_iter().filter(|line| line.state == State::Restored);
        assert_eq!(notices.count(), 1);
    }
    Ok(())
}

#[test]
fn a_folder_that_is_renamed_keeps_its_drafts() -> Result<()> {
    let mut town = Town::dark()?;
    let (mut ana, _ben) = town.friends()?;
    ana.say("Ben", "draft")?;
    drop(ana);
    drop(town.open("Ana")?);
    fs::rename(town.path("Ana"), town.path("moved"))?;
    let states = Vec::from_iter(town.open("moved")?.messages("Ben")?.iter().map(|line| line.state));
    assert_eq!(states, [State::Waiting]);
    Ok(())
}

#[test]
fn a_copy_of_a_running_app_that_is_laid_back_sends_nothing_that_was_cancelled_since() -> Result<()> {
    let mut town = Town::dark()?;
    let (mut ana, _ben) = town.friends()?;
    let message = ana.say("Ben", "draft")?.id;
    copy(&town.path("Ana"), &town.path("copy"))?;
    ana.0.call::<Message>(&Command::Cancel { message })?;
    drop(ana);
    copy(&town.path("copy"), &town.path("Ana"))?;
    assert_eq!(town.open("Ana")?.messages("Ben")?[0].state, State::Withheld);
    Ok(())
}
