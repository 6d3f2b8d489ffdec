//! Those of the region's nodes, links or channels that one shard has.

/// In the order of their numbers in the region.
pub(crate) struct Owned<T> {
    pub numbers: Vec<usize>,
    pub items: Vec<T>,
}

impl<T> Default for Owned<T> {
    fn default() -> Self {
        Self { numbers: Vec::new(), items: Vec::new() }
    }
}

impl<T> Owned<T> {
    pub fn push(&mut self, number: usize, item: T) {
        self.numbers.push(number);
        self.items.push(item);
    }

    pub fn find(&self, number: usize) -> Option<usize> {
        // So it always is in a region of one shard.
        if self.numbers.get(number) == Some(&number) {
            return Some(number);
        }
        self.numbers.binary_search(&number).ok()
    }

    pub fn place(&self, number: usize) -> usize {
        self.find(number)
            .expect("a shard has its nodes' links and channels, and they speak only to its nodes")
    }

    pub fn get(&mut self, number: usize) -> &mut T {
        let place = self.place(number);
        &mut self.items[place]
    }
}
