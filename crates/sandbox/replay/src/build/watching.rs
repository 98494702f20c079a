//! Watches a master start its workers, and says what each is handed, in the form of a `service.toml`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat};
use rustix::net::sockopt::{socket_acceptconn, socket_type};
use rustix::net::{SocketType, getsockname};
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, WaitOptions, pidfd_getfd, pidfd_open, wait,
};

use super::rehearsing::Rehearsing;
use super::worker::NONBLOCKING;

const OPTIONS: i32 = libc::PTRACE_O_TRACEFORK
    | libc::PTRACE_O_TRACEVFORK
    | libc::PTRACE_O_TRACECLONE
    | libc::PTRACE_O_TRACEEXEC
    | libc::PTRACE_O_TRACESYSGOOD
    | libc::PTRACE_O_EXITKILL;
/// What `PTRACE_O_TRACESYSGOOD` makes of a stop at a system call.
const AT_CALL: i32 = libc::SIGTRAP | 0x80;

/// Runs `master` until it and its descendants have ended. `found` gets the settings of each program that is started
/// with a socket for clients. They name its variables, and give none of their values. What a program's back ends
/// tell it is saved in the folder `save`, if there is one.
#[expect(unsafe_code)]
pub fn watch(
    master: &mut Command,
    save: Option<&Path>,
    mut found: impl FnMut(String),
) -> io::Result<()> {
    // SAFETY: The step makes one system call.
    let first =
        unsafe { master.pre_exec(|| trace(libc::PTRACE_TRACEME, 0, 0)) }.spawn()?.id() as i32;
    let (mut tasks, mut programs) = (BTreeSet::new(), BTreeSet::new());
    let (mut followed, mut rehearsals) = (BTreeMap::new(), BTreeMap::<PathBuf, Rehearsing>::new());
    while let Ok(Some((task, status))) = wait(WaitOptions::from_bits_retain(libc::__WALL as u32)) {
        let id = task.as_raw_pid();
        let Some(signal) = status.stopping_signal() else {
            tasks.remove(&id);
            followed.remove(&id);
            continue;
        };
        let (is_new, event) = (tasks.insert(id), status.as_raw() >> 16);
        if is_new && id == first {
            trace(libc::PTRACE_SETOPTIONS, id, OPTIONS)?;
        }
        if (event == libc::PTRACE_EVENT_EXEC || (is_new && id == first))
            && let Ok(Some((program, settings))) = describe(task)
        {
            let name = program.file_name().unwrap_or_default().display();
            followed.extend(save.map(|it| (id, it.join(format!("{name}.back-ends")))));
            if programs.insert(program) {
                found(settings);
            }
        }
        let mut request = libc::PTRACE_CONT;
        if let Some(file) = followed.get(&id)
            && let rehearsing = rehearsals.entry(file.clone()).or_default()
            && !rehearsing.is_full()
        {
            let is_first = rehearsing.rehearsal.back_ends.is_empty();
            if signal == AT_CALL
                && registers(id).and_then(|it| rehearsing.note(task, &it)).unwrap_or(false)
            {
                write_privately(
                    file,
                    &toml::to_string(&rehearsing.rehearsal).map_err(io::Error::other)?,
                )?;
                if is_first {
                    found(format!(
                        "# Every host can read this, if you add it to its worker: back_ends = {file:?}\n"
                    ));
                }
            }
            request = libc::PTRACE_SYSCALL;
        }
        // The task may have been killed since.
        _ = trace(request, id, if is_new || event != 0 || signal == AT_CALL { 0 } else { signal });
    }
    Ok(())
}

fn write_privately(file: &Path, text: &str) -> io::Result<()> {
    let mut options = fs::File::options();
    options
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(file)?
        .write_all(text.as_bytes())
}

#[expect(unsafe_code)]
fn trace(request: libc::c_uint, task: i32, number: i32) -> io::Result<()> {
    // SAFETY: None of these requests takes an address.
    let result = unsafe { libc::ptrace(request, task, 0usize, number as usize) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

#[expect(unsafe_code)]
fn registers(task: i32) -> io::Result<libc::user_regs_struct> {
    // SAFETY: The registers are integers, and the request writes only those.
    unsafe {
        let mut registers = std::mem::zeroed::<libc::user_regs_struct>();
        let result = libc::ptrace(libc::PTRACE_GETREGS, task, 0usize, &raw mut registers);
        if result < 0 { Err(io::Error::last_os_error()) } else { Ok(registers) }
    }
}

fn describe(process: Pid) -> io::Result<Option<(PathBuf, String)>> {
    let folder = PathBuf::from(format!("/proc/{}", process.as_raw_pid()));
    let (handle, mut kinds) = (pidfd_open(process, PidfdFlags::empty())?, BTreeMap::new());
    for entry in fs::read_dir(folder.join("fd"))? {
        let Ok(number) = entry?.file_name().to_string_lossy().parse::<i32>() else { continue };
        let file = pidfd_getfd(&handle, number, PidfdGetfdFlags::empty())?;
        let manner = if fcntl_getfl(&file)?.contains(OFlags::NONBLOCK) { NONBLOCKING } else { "" };
        let kind = kind_of(&file)?.map(|it| it + manner);
        // The sandbox keeps what is printed, for the build's messages.
        let is_log = number <= 2 && kind.as_deref().is_some_and(|it| !takes_clients(it));
        kinds.extend(kind.filter(|_| !is_log).map(|it| (number, it)));
    }
    if !kinds.values().any(|it| takes_clients(it)) {
        return Ok(None);
    }
    let strings = |file| -> io::Result<Vec<String>> {
        let text = String::from_utf8_lossy(&fs::read(folder.join(file))?).into_owned();
        Ok(text.split_terminator('\0').map(String::from).collect())
    };
    let program = fs::read_link(folder.join("exe"))?;
    let words =
        [program.display().to_string()].into_iter().chain(strings("cmdline")?.into_iter().skip(1));
    let names = strings("environ")?
        .into_iter()
        .filter_map(|it| Some(it.split_once('=')?.0.escape_debug().to_string()));
    let settings = format!(
        "command = {}\n\n[worker]\nroot = {}\ndescriptors = {{ {} }}\n\
         # Every host can read a build, so give `environment` only the variables that it needs, of these: {}\n",
        toml::Value::from(Vec::from_iter(words)),
        folder.metadata()?.uid() == 0,
        Vec::from_iter(kinds.iter().map(|(number, kind)| format!("{number} = {kind:?}")))
            .join(", "),
        Vec::from_iter(names).join(" "),
    );
    Ok(Some((program, settings)))
}

fn takes_clients(kind: &str) -> bool {
    !kind.starts_with("pipe") && !kind.starts_with("socket")
}

fn kind_of(file: &OwnedFd) -> io::Result<Option<String>> {
    let kind = match FileType::from_raw_mode(fstat(file)?.st_mode) {
        FileType::Fifo if fcntl_getfl(file)?.contains(OFlags::WRONLY) => "pipe out".into(),
        FileType::Fifo => "pipe in".into(),
        FileType::Socket => {
            match (SocketAddr::try_from(getsockname(file)?), socket_acceptconn(file)?) {
                (Ok(address), true) => format!("listener {address}"),
                (Ok(address), _) if socket_type(file)? == SocketType::DGRAM => {
                    format!("datagrams {address}")
                }
                (Ok(address), _) => format!("client {address}"),
                (Err(_), true) => "listener unix".into(),
                (Err(_), false) => "socket".into(),
            }
        }
        _ => return Ok(None),
    };
    Ok(Some(kind))
}
