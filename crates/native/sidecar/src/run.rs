//! `cordon run`: starts a sidecar, and then becomes the server.

use std::convert::Infallible;
use std::ffi::OsString;
use std::fs::File;
use std::io::Write;
use std::mem::offset_of;
use std::os::fd::{AsRawFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use cordon_native::customers::{CUSTOMER_FILES_VARIABLE, CustomerFiles};
use cordon_native::identity::{Identity, hash_libraries, loader_of};
use object::{Object, ObjectSection};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_dupfd_cloexec, fcntl_setfd};
use rustix::process::{getgid, getuid};

use crate::layout::{
    FORMAT, FORMAT_SECTION, MAILBOX_DESCRIPTOR, MailboxFile, SPARE_DESCRIPTOR, TABLE_DESCRIPTOR,
};
use crate::{foster, processes, signals, unprotected};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Choice {
    Always,
    Never,
}

/// The arguments that `cordon run` passes on to the sidecar.
#[derive(clap::Args)]
pub struct Link {
    /// The name under which the service is enrolled
    #[arg(value_parser = service_name)]
    pub name: String,
    /// The API socket of this host's agent, which need not be running yet
    #[arg(long, value_name = "SOCKET")]
    pub api: PathBuf,
    /// Whether this server runs fully armed, to find new bugs. By default the fleet chooses a few
    #[arg(long, value_name = "WHEN")]
    pub detect: Option<Choice>,
    /// An enrolled program, if PROGRAM is the master that starts it. Repeat this for each of the service's programs
    #[arg(long, value_name = "FILE")]
    pub worker: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    link: Link,
    // This is off because a routine update to a stock binary would then stop the server on every host. Turn it on if no
    // server is better than an unprotected one. See `journal/decisions/stock-binaries.md`.
    /// Refuse a program that cannot be protected, instead of starting it with a gap in the status
    #[arg(long)]
    protected_only: bool,
    /// Let a detector record the files that a request opens there, as in '/srv/www/*.php'. The service must list them too
    #[arg(long, value_name = "PATTERN")]
    customer_files: Vec<CustomerFiles>,
    /// A program that was built with `cordon cc`, and its arguments
    #[arg(last = true, required = true, value_name = "PROGRAM")]
    command: Vec<OsString>,
}

fn service_name(name: &str) -> Result<String, &'static str> {
    let is_valid = cordon_ledger::is_service_name(name);
    is_valid.then(|| name.to_owned()).ok_or("use the `name` in the service's service.toml")
}

impl Run {
    /// Returns only if the program could not be started.
    pub fn run(self) -> Result<Infallible> {
        let (name, arguments) = self.command.split_first().expect("the program is required");
        let program = which::which(name)
            .with_context(|| format!("cannot find an executable named {}", name.display()))?;
        close_inherited_table();
        match self.identity(&program) {
            Ok(identity) => self.start_sidecar(&program, identity)?,
            Err(why) if self.protected_only => return Err(why),
            Err(why) => {
                let gap = match unprotected::announce(&self.link) {
                    Ok(()) => "which `cordon status` shows as a gap".into(),
                    Err(error) => format!("and `cordon status` cannot show that: {error:#}"),
                };
                let warning =
                    format!("cordon: {why:#}. {} starts UNPROTECTED, {gap}\n", self.link.name);
                // The server must start even if its log's disk is full.
                std::io::stderr().write_all(warning.as_bytes()).ok();
            }
        }
        let mut command = Command::new(&program);
        if !self.customer_files.is_empty() {
            let patterns = self.customer_files.into_iter().map(|it| String::from(it) + ":");
            command.env(CUSTOMER_FILES_VARIABLE, patterns.collect::<String>());
        }
        let error = execute(command.arg0(name).args(arguments));
        Err(error).with_context(|| format!("cannot run {}", program.display()))
    }

    /// That of the enrolled programs, if they and their master can be protected.
    fn identity(&self, master: &Path) -> Result<Identity> {
        let identify = |program: &Path| {
            let (digest, loader) = check_program(program)?;
            // If the loader cannot list them, it says why when the program starts.
            let hash = |loader: PathBuf| {
                signals::with_exit_statuses(|| hash_libraries(&loader, program, ".".as_ref())).ok()
            };
            Ok(Identity { program: digest.into(), libraries: loader.and_then(hash) })
        };
        if self.link.worker.is_empty() {
            return identify(master);
        }
        check_program(master)?;
        let workers = self.link.worker.iter().map(|it| identify(it));
        Ok(Identity::of_programs(&workers.collect::<Result<Vec<_>>>()?))
    }

    /// Leaves the table and the mailbox open for the program.
    fn start_sidecar(&self, program: &Path, identity: Identity) -> Result<()> {
        let digest = blake3::Hash::from(identity.program);
        check_ids(program)?;
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let table = File::from(memfd_create("cordon-table", flags)?);
        let mailbox = File::from(memfd_create("cordon-mailbox", flags)?);
        // The sidecar opens the mailbox again, and learns that the server has ended by getting this lock.
        mailbox.lock()?;
        let own_id = std::process::id().to_ne_bytes();
        mailbox.write_all_at(&own_id, offset_of!(MailboxFile, starter) as u64)?;
        let inode = (program.metadata()?.ino() as u32).to_ne_bytes();
        mailbox.write_all_at(&inode, offset_of!(MailboxFile, program_inode) as u64)?;
        let mut sidecar = Command::new(std::env::current_exe()?);
        sidecar.args(["sidecar", "--program", &digest.to_hex(), "--api"]);
        sidecar.arg(std::path::absolute(&self.link.api)?);
        if let Some(choice) = self.link.detect.and_then(|choice| choice.to_possible_value()) {
            sidecar.args(["--detect", choice.get_name()]);
        }
        for worker in &self.link.worker {
            sidecar.arg("--worker").arg(std::path::absolute(worker)?);
        }
        if let Some(libraries) = identity.libraries {
            sidecar.args(["--libraries", &blake3::Hash::from(libraries).to_hex()]);
        }
        sidecar.args(["--", &self.link.name]);
        sidecar.stdin(table.try_clone()?).stdout(mailbox.try_clone()?);
        let started = signals::with_exit_statuses(|| foster::status_of(&mut sidecar));
        let started = started.context("cannot start the sidecar")?;
        let is_limited = started.signal() == Some(nix::sys::signal::Signal::SIGXFSZ as i32);
        ensure!(
            !is_limited,
            "the sidecar needs a large sparse file. Lift `ulimit -f` or LimitFSIZE"
        );
        ensure!(started.success(), "the sidecar failed, so the program was not started");

        leave_at(TABLE_DESCRIPTOR, table.into())?;
        leave_at(MAILBOX_DESCRIPTOR, mailbox.into())
    }
}

/// Returns the executable's hash and its loader, if it has a runtime that reads this version's table.
pub(crate) fn check_program(path: &Path) -> Result<(blake3::Hash, Option<PathBuf>)> {
    let shown = path.display();
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {shown}"))?;
    let section = |elf: object::File| {
        elf.section_by_name(FORMAT_SECTION).map(|it| it.data().is_ok_and(|data| data == FORMAT))
    };
    match object::File::parse(&*bytes).ok().and_then(section) {
        Some(true) => Ok((blake3::hash(&bytes), loader_of(&bytes))),
        Some(false) => bail!("{shown} was built by another version of `cordon cc`; build it again"),
        None => bail!(
            "{shown} was not built with `cordon cc`, so it cannot be protected; build it with \
             `make CC=\"cordon cc\"`, or if it is a script or a wrapper, have it call `cordon run`"
        ),
    }
}

/// The runtime of a program that gains an id obeys only root's table.
fn check_ids(program: &Path) -> Result<()> {
    let (file, user, group) = (program.metadata()?, getuid(), getgid());
    let gains_id = (file.mode() & libc::S_ISUID != 0 && file.uid() != user.as_raw())
        || (file.mode() & libc::S_ISGID != 0 && file.gid() != group.as_raw());
    ensure!(
        user.is_root() || !gains_id,
        "{} is setuid or setgid, so only root may start it with `cordon run`",
        program.display()
    );
    Ok(())
}

#[expect(unsafe_code)]
fn execute(program: &mut Command) -> std::io::Error {
    let last_step = || {
        signals::restore_sigpipe();
        Ok(())
    };
    // SAFETY: Nothing forks, so the step runs in this process as any other code does.
    unsafe { program.pre_exec(last_step) }.exec()
}

/// Every program that a protected server starts inherits its table, and this one is to have its own.
fn close_inherited_table() {
    let file = std::fs::read_link(format!("/proc/self/fd/{SPARE_DESCRIPTOR}"));
    if file.is_ok_and(|it| it == Path::new(processes::TABLE_LINK)) {
        nix::unistd::close(SPARE_DESCRIPTOR).ok();
    }
}

/// Leaves `file` open for the program, under this number.
pub(crate) fn leave_at(number: RawFd, file: OwnedFd) -> Result<()> {
    let copy = fcntl_dupfd_cloexec(file, number).ok().filter(|copy| copy.as_raw_fd() == number);
    let copy = copy.with_context(|| {
        format!("descriptor {number} is in use, or beyond `ulimit -n`; the server needs it")
    })?;
    fcntl_setfd(&copy, FdFlags::empty())?;
    _ = copy.into_raw_fd();
    Ok(())
}
