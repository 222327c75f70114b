//! The points at which another program's change to the files matters. The follower's model test makes changes there.

/// Does nothing outside tests.
pub fn point(_before: &'static str) {
    #[cfg(test)]
    RIVAL.with_borrow_mut(|rival| rival.iter_mut().for_each(|it| it(_before)));
}

#[cfg(test)]
type Rival = Box<dyn FnMut(&'static str)>;

#[cfg(test)]
thread_local! {
    pub static RIVAL: std::cell::RefCell<Option<Rival>> = const { std::cell::RefCell::new(None) };
}
