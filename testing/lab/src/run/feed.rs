//! An append-only list that any number of readers follow at their own pace.
//!
//! Events and history lines travel between machines as feeds, so a machine that has lost its
//! connection needs to say only how many items it has.

use tokio::sync::watch;

pub struct Feed<T>(watch::Sender<Vec<T>>);

impl<T: Clone> Feed<T> {
    pub fn new() -> Self {
        Self(watch::Sender::new(Vec::new()))
    }

    pub fn push(&self, item: T) {
        self.0.send_modify(|items| items.push(item));
    }

    /// Wakes no reader. Each finds the item when it next looks.
    pub fn push_quietly(&self, item: T) {
        self.0.send_if_modified(|items| {
            items.push(item);
            false
        });
    }

    pub fn len(&self) -> usize {
        self.0.borrow().len()
    }

    pub fn any(&self, is_wanted: impl Fn(&T) -> bool) -> bool {
        self.0.borrow().iter().any(is_wanted)
    }

    /// Waits until `pick` gives something for the newest item.
    pub async fn find<U>(&self, pick: impl Fn(&T) -> Option<U>) -> U {
        let mut receiver = self.0.subscribe();
        loop {
            if let Some(found) = receiver.borrow_and_update().last().and_then(&pick) {
                return found;
            }
            receiver.changed().await.expect("the sender is in `self`");
        }
    }

    /// Waits for item number `from`, and returns it with some of those that follow.
    pub async fn read(&self, from: usize) -> Vec<T> {
        let mut receiver = self.0.subscribe();
        let items = receiver.wait_for(|items| items.len() > from).await;
        items.expect("the sender is in `self`")[from..].iter().take(256).cloned().collect()
    }
}
