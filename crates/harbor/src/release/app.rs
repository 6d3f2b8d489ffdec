//! The files of a site that make up the phones' app.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use harbor_release::{AppFile, Mark};

pub fn files(site: &Path, program: &[u8]) -> anyhow::Result<Vec<AppFile>> {
    let service = fs::read_to_string(site.join(harbor_page::SERVICE));
    let service =
        service.with_context(|| format!("{} is not a folder that `harbor site` wrote", site.display()))?;
    ensure!(
        Mark::find(program).is_none_or(|mark| harbor_page::is_of_version(&service, mark.version.0)),
        "{} is of another version than the programs; run the new program's `harbor site` first",
        site.display()
    );
    let (mut files, mut folders) = (Vec::new(), vec![String::new()]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(site.join(&folder))? {
            let entry = entry?;
            let (own_name, kind) = (entry.file_name().to_string_lossy().into_owned(), entry.file_type()?);
            let name = format!("{folder}{own_name}");
            if own_name.starts_with('.') || !harbor_page::is_of_app(&name) {
                continue;
            } else if kind.is_dir() {
                folders.push(name + "/");
            } else if kind.is_file() {
                let media_type = harbor_page::media_type(&name).into();
                files.push(AppFile { name, media_type, bytes: fs::read(entry.path())? });
            }
        }
    }
    Ok(files)
}
