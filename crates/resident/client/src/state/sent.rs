//! The mark of every message that we have sent, and the digest of all up to it. So any run can be checked, wherever
//! a recipient's restore or our own has made it begin.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::{Records, Table};
use crate::seal::Print;
use crate::wire::Mark;
use crate::{Error, Storage};

/// Each message rewrites its page.
const PAGE_NUMBERS: u32 = 64;

type Page = BTreeMap<u32, (Mark, Print)>;

fn row_of(handle: u32, number: u32) -> u64 {
    u64::from(handle) << u32::BITS | u64::from(number / PAGE_NUMBERS)
}

impl<S: Storage> Records<S> {
    fn sent(&self, handle: u32, number: u32) -> Result<Option<(Mark, Print)>, Error> {
        Ok(self.get_or_default::<Page>(Table::Sent, row_of(handle, number))?.remove(&number))
    }

    pub fn mark_sent(&self, handle: u32, number: u32) -> Result<Option<Mark>, Error> {
        Ok(self.sent(handle, number)?.map(|(mark, _)| mark))
    }

    /// From the last of these numbers, as far as each is known.
    pub fn marks_going_back(&self, handle: u32, numbers: RangeInclusive<u32>) -> Result<Vec<Mark>, Error> {
        let (mut marks, mut page) = (Vec::new(), Page::new());
        for number in numbers.rev() {
            if !page.contains_key(&number) {
                page = self.get_or_default(Table::Sent, row_of(handle, number))?;
            }
            let Some(&(mark, _)) = page.get(&number) else { break };
            marks.push(mark);
        }
        Ok(marks)
    }

    pub fn digest_up_to(&self, handle: u32, number: u32) -> Result<Option<Print>, Error> {
        if number == 0 {
            return Ok(Some(Print::default()));
        }
        Ok(self.sent(handle, number)?.map(|(_, digest)| digest))
    }

    pub fn put_sent(&mut self, handle: u32, number: u32, mark: Mark, digest: Print) -> Result<(), Error> {
        let mut page: Page = self.get_or_default(Table::Sent, row_of(handle, number))?;
        page.insert(number, (mark, digest));
        self.put(Table::Sent, row_of(handle, number), &page);
        Ok(())
    }
}
