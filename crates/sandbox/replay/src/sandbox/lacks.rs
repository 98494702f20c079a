//! What a server looks for in vain in the sandbox, although a real machine may have it.

use std::collections::BTreeMap;
use std::path::Path;

use crate::bundle::{Launch, SYSTEM_FOLDERS};
use crate::harness::DEFAULTED;

/// Libraries look for these by themselves, and do as well without. The last few are there only to shut clients out.
const OPTIONAL: &str = "/etc/host.conf /etc/ld.so.cache /etc/ssl/openssl.cnf /usr/lib/ssl/openssl.cnf \
    /usr/lib/locale /usr/share/locale /usr/lib/x86_64-linux-gnu/gconv /usr/share/zoneinfo/posixrules /.cordon \
    /dev/console /dev/crypto /dev/hwrng /dev/log /dev/srandom /dev/tty \
    /etc/hosts.allow /etc/hosts.deny /etc/nologin /run/nologin /var/run/nologin /etc/shutmsg";
/// Beyond this many names, only the first of each kind is kept.
const NAMES_MAX: usize = 256;
/// A file that is sought in more folders than this is listed only by its name.
const FOLDERS_LISTED_MAX: usize = 3;

/// The library's names for things that are no files.
pub const MEMORY: &str = "memory";
pub const BACK_END: &str = "back end";

/// How a server came to miss something, from the weakest sign that it needs it to the strongest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lack {
    /// A variable of the environment. Most servers ask for some, and need none.
    Variable,
    /// Start-up has read the made-up figures for memory.
    Memory,
    /// A connection was refused, because the input does not say what the other end answers.
    BackEnd,
    /// Most servers need none of the files in `/proc` and `/sys`.
    OfKernel,
    InStartUp,
    /// An input made it ask whether the file is there.
    Asked,
    /// An input made it ask for the file's kind, size and date.
    Examined,
    /// An input made it try to open the file.
    Opened,
}

/// By path, or by `$` and a variable's name.
pub type Lacks = BTreeMap<String, Lack>;

/// The folders in which a build has all that its server needs.
#[derive(Default)]
pub struct KnownFolders(Vec<String>);

impl KnownFolders {
    pub fn new(launch: &Launch) -> Self {
        let mut known =
            Self(OPTIONAL.split_whitespace().chain(DEFAULTED).map(Into::into).collect());
        for folder in launch.entries.iter().filter(|it| it.size.is_none()) {
            if !known.hold(&folder.path) && !SYSTEM_FOLDERS.contains(&&*folder.path) {
                known.0.push(folder.path.clone());
            }
        }
        known
    }

    pub fn hold(&self, path: &str) -> bool {
        self.0.iter().any(|folder| Path::new(path).starts_with(folder))
    }

    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }

    /// Returns `None` if a real server would find nothing there either. `interest` is the number of the message.
    pub fn weigh(&self, name: &str, in_start_up: bool, interest: u32) -> Option<Lack> {
        // A name that ends in a slash is a folder that was found and listed. No start-up needs an old pid file.
        let is_old_pid = in_start_up && name.ends_with(".pid");
        (!self.hold(name) && !name.ends_with('/') && !is_old_pid).then_some(
            match (in_start_up, interest) {
                _ if name.starts_with('$') => Lack::Variable,
                _ if name == BACK_END => Lack::BackEnd,
                (true, _) if name == MEMORY => Lack::Memory,
                (false, _) if names_a_thread(name) => Lack::Asked,
                _ if name.starts_with("/proc/") || name.starts_with("/sys/") => Lack::OfKernel,
                (true, _) => Lack::InStartUp,
                (false, 0) => Lack::Asked,
                (false, 2) => Lack::Examined,
                (false, _) => Lack::Opened,
            },
        )
    }
}

/// The C library opens such a file, whose path differs in each replay.
pub fn names_a_thread(path: &str) -> bool {
    path.starts_with("/proc/self/task/") && path.ends_with("/comm")
}

pub fn note(lacks: &mut Lacks, name: String, lack: Lack) {
    if lacks.len() < NAMES_MAX || !lacks.values().any(|it| *it == lack) || lacks.contains_key(&name)
    {
        lacks.entry(name).and_modify(|it| *it = lack.max(*it)).or_insert(lack);
    }
}

/// The names that were missed in this way, or in a stronger one.
pub fn at_least(lacks: &Lacks, least: Lack) -> Vec<&str> {
    lacks.iter().filter(|it| *it.1 >= least).map(|it| it.0.as_str()).collect()
}

/// Lists missing files for people. A loader seeks one library in dozens of folders, and asks about those too.
pub fn list_files(paths: &[&str]) -> String {
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    let has_child =
        |path: &str| paths.iter().any(|it| Path::new(it).parent() == Some(path.as_ref()));
    for path in paths.iter().filter(|it| !has_child(it)) {
        by_name.entry(path.rsplit('/').next().unwrap_or(path)).or_default().push(*path);
    }
    let describe = |(name, paths): (&str, Vec<&str>)| match paths.len() {
        ..=FOLDERS_LISTED_MAX => paths.join(" and "),
        count => format!("{name} (in {count} folders)"),
    };
    let mut listed = Vec::from_iter(by_name.into_iter().map(describe));
    listed.sort();
    listed.join(" and ").escape_debug().to_string()
}

pub fn of_kind(lacks: &Lacks, kind: Lack) -> Vec<&str> {
    lacks.iter().filter(|it| *it.1 == kind).map(|it| it.0.as_str()).collect()
}
