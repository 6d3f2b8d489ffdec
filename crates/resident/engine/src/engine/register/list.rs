//! A volunteer's spreadsheet, saved as CSV. Only names, addresses and consent are read, so no shelter can be posted.

use harbor_region::input::Csv;
use harbor_register::Secret;

use super::address_of;
use super::writing::checked_name;
use crate::api::{Problem, SafeList};

const LARGEST_BYTES: usize = 4 << 20;
/// What a gateway takes from one key at once.
const MOST_ADDRESSES: usize = 2000;

/// Whole headings in the page's four languages, as a family word is spelt. A part of one would also find "Shelter name"
/// and "Emergency contact's phone".
const NAME: &str = "name fullname firstname givenname nombre nombrecompleto non prenon 姓名";
const SURNAME: &str = "lastname surname familyname apellido apellidos siyati";
const ADDRESS: &str = "phone phonenumber mobile mobilephone mobilenumber cell cellphone tel telephone email emailaddress \
    phoneoremail telefono celular movil correo correoelectronico telefon imel 电话 电话号码 手机 手机号 邮箱 电子邮件";
const AGREED: &str = "agreed agrees consent acepta consentimiento dako 同意";
const YES: &str = "yes y true 1 x ✓ ✔ si wi 是 同意";

struct Columns {
    names: Vec<usize>,
    addresses: Vec<usize>,
    agreed: usize,
}

pub fn read_list(text: &str) -> Result<SafeList, Problem> {
    if text.len() > LARGEST_BYTES {
        return Err(too_long());
    }
    if text.starts_with("PK\u{3}\u{4}") || text.contains(['\u{fffd}', '\0']) {
        return Err(Problem::invalid(
            "this file is not text that the app can read; save the sheet as CSV UTF-8",
        ));
    }
    let (columns, mut csv) =
        Csv::below_header(text.trim_start_matches('\u{feff}'), Columns::of).ok_or_else(|| {
            Problem::invalid("the sheet needs a row of headings with Name, Phone or Email, and Agreed")
        })?;
    let mut list = SafeList::default();
    while let Some((line, cells)) = csv.next_row().map_err(Problem::invalid)? {
        for person in columns.read(&cells) {
            match person {
                Ok(person) => list.people.push(person),
                Err(problem) => list.left_out.push((line, problem.text)),
            }
        }
        if list.people.len().max(list.left_out.len()) > MOST_ADDRESSES {
            return Err(too_long());
        }
    }
    Ok(list)
}

impl Columns {
    fn of(headings: &[&str]) -> Option<Self> {
        let all = |words| Vec::from_iter((0..headings.len()).filter(|&it| is_among(headings[it], words)));
        let names = [*all(NAME).first()?].into_iter().chain(all(SURNAME).first().copied()).collect();
        Some(Self {
            names,
            addresses: Some(all(ADDRESS)).filter(|it| !it.is_empty())?,
            agreed: *all(AGREED).first()?,
        })
    }

    fn read(&self, cells: &[&str]) -> Vec<Result<(String, String), Problem>> {
        let filled = |columns: &[usize]| {
            Vec::from_iter(
                columns.iter().filter_map(|&it| cells.get(it).copied()).filter(|it| !it.is_empty()),
            )
        };
        // A family word has no punctuation, and "yes?" is no yes.
        if !cells.get(self.agreed).is_some_and(|it| is_among(it, YES) && !it.contains(['?', '-'])) {
            return vec![Err(Problem::invalid("the column Agreed does not say yes"))];
        }
        let name = checked_name(&filled(&self.names).join(" "));
        let addresses = Some(filled(&self.addresses)).filter(|it| !it.is_empty()).unwrap_or(vec![""]);
        addresses
            .into_iter()
            .map(|who| Ok((name.clone()?, address_of(who).and(Ok(who.to_owned()))?)))
            .collect()
    }
}

fn is_among(cell: &str, words: &str) -> bool {
    let cell = Secret::plain_word(cell);
    words.split(' ').any(|it| it == cell)
}

fn too_long() -> Problem {
    Problem::invalid("a list may have 2,000 numbers and addresses; split it")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sheet_reads_alike_however_it_is_saved_and_names_each_line_that_is_left_out() {
        let clean = "Shelter name,First name,Last name,Phone,E-mail,Agreed?\nGym,Ana,Ruiz,828 555 0134,ana@example.org,Yes\n\
            Gym,Ben,Ito,828 555 0135,,no\nGym,Cai,Wu,555-0136,,x\nGym,,,828 555 0137,,yes\nGym,Dee,Roy,828 555 0138,,yes?\n";
        let people = [("Ana Ruiz", "828 555 0134"), ("Ana Ruiz", "ana@example.org")]
            .map(|(a, b)| (a.to_owned(), b.to_owned()));
        let untidy = format!(
            "\u{feff}Guests\r\n\r\n{}",
            clean.replace(',', ";").replace('\n', "\r\n").replace("Phone", "TELÉFONO")
        );
        for (text, above) in [(clean, 0), (&untidy, 2), (&clean.replace('\n', "\r"), 0)] {
            let list = read_list(text).unwrap();
            assert_eq!(list.people, people);
            assert_eq!(Vec::from_iter(list.left_out.iter().map(|it| it.0 - above)), [3, 4, 5, 6]);
        }
        assert!(read_list("Name,Phone\nAna,828 555 0134").unwrap_err().text.contains("Agreed"));
        assert!(read_list(&format!("Name,Phone,Agreed\n{}", "A,8285550134,y\n".repeat(2001))).is_err());
    }
}
