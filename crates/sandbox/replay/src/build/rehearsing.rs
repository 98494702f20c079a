//! Follows a worker's system calls, and notes what its back ends answer.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::net::SocketType;
use rustix::net::sockopt::socket_type;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::rehearsal::{BackEnd, Rehearsal};

/// A worker is no longer followed once it has been told this much.
const TOLD_BYTES_MAX: usize = 1 << 20;

/// One program's rehearsal, to which each of its processes adds.
#[derive(Default)]
pub struct Rehearsing {
    pub rehearsal: Rehearsal,
    /// By process and descriptor.
    talks: BTreeMap<(i32, u64), Talk>,
    told_bytes: usize,
}

#[derive(Default)]
struct Talk {
    back_end: usize,
    /// What the worker has sent since it last read.
    question: Option<Vec<u8>>,
    /// The position of the answer that it is reading, unless that has been noted before.
    answer: Option<usize>,
}

impl Rehearsing {
    pub fn is_full(&self) -> bool {
        self.told_bytes >= TOLD_BYTES_MAX
    }

    /// Takes the registers on either side of a call, and returns whether the rehearsal has grown.
    pub fn note(&mut self, worker: Pid, call: &libc::user_regs_struct) -> io::Result<bool> {
        let (result, key) = (call.rax as i64, (worker.as_raw_pid(), u64::from(call.rdi as u32)));
        let back_ends = &mut self.rehearsal.back_ends;
        match (call.orig_rax as i64, self.talks.get_mut(&key)) {
            _ if result < 0 && result != -i64::from(libc::EINPROGRESS) => {}
            (libc::SYS_connect, None) if is_stream(worker, key.1)? => {
                let address = address(&memory_of(worker)?, call)?;
                let known = back_ends.iter().position(|it| it.address == address);
                let back_end = known.unwrap_or(back_ends.len());
                back_ends.extend(known.is_none().then(|| BackEnd { address, answers: Vec::new() }));
                self.talks.insert(key, Talk { back_end, question: Some(Vec::new()), answer: None });
                return Ok(known.is_none());
            }
            (libc::SYS_close, _) => _ = self.talks.remove(&key),
            (
                libc::SYS_write | libc::SYS_writev | libc::SYS_sendto | libc::SYS_sendmsg,
                Some(talk),
            ) => {
                let question = talk.question.get_or_insert_default();
                if question.len() < TOLD_BYTES_MAX {
                    question.extend(transferred(&memory_of(worker)?, call)?);
                }
            }
            (
                libc::SYS_read | libc::SYS_readv | libc::SYS_recvfrom | libc::SYS_recvmsg,
                Some(talk),
            ) if result > 0 => {
                let back_end = &mut back_ends[talk.back_end];
                if let Some(question) = talk.question.take() {
                    talk.answer = back_end.add(&question);
                }
                let Some(at) = talk.answer else { return Ok(false) };
                back_end.answers[at].answer.0.extend(transferred(&memory_of(worker)?, call)?);
                self.told_bytes += result as usize;
                return Ok(true);
            }
            _ => {}
        }
        Ok(false)
    }
}

fn memory_of(worker: Pid) -> io::Result<File> {
    File::open(format!("/proc/{}/mem", worker.as_raw_pid()))
}

/// A port, or the last part of a path. The replay library's `inherited.c` names a dial in the same way.
fn address(memory: &File, call: &libc::user_regs_struct) -> io::Result<String> {
    let mut bytes = [0; size_of::<libc::sockaddr_un>()];
    let length = bytes.len().min(call.rdx as u32 as usize);
    memory.read_exact_at(&mut bytes[..length], call.rsi)?;
    if i32::from(bytes[0]) != libc::AF_UNIX {
        return Ok(u16::from_be_bytes([bytes[2], bytes[3]]).to_string());
    }
    let path = bytes[2..].split(|it| *it == 0).next().unwrap_or_default();
    Ok(String::from_utf8_lossy(path).rsplit('/').next().unwrap_or_default().into())
}

fn is_stream(worker: Pid, descriptor: u64) -> io::Result<bool> {
    let handle = pidfd_open(worker, PidfdFlags::empty())?;
    let socket = pidfd_getfd(handle, descriptor as i32, PidfdGetfdFlags::empty())?;
    Ok(socket_type(socket)? == SocketType::STREAM)
}

/// The bytes that a call has sent, or has taken from its socket.
fn transferred(memory: &File, call: &libc::user_regs_struct) -> io::Result<Vec<u8>> {
    let pair = |address: u64| {
        let mut words = [[0; 8]; 2];
        memory.read_exact_at(words.as_flattened_mut(), address)?;
        io::Result::Ok(words.map(u64::from_le_bytes))
    };
    let list = |[first, count]: [u64; 2]| {
        (0..count).map(|nth| pair(first + nth * size_of::<libc::iovec>() as u64)).collect()
    };
    let takes = |flags: u64| flags & libc::MSG_PEEK as u64 == 0;
    let parts: io::Result<Vec<_>> = match call.orig_rax as i64 {
        libc::SYS_read | libc::SYS_write | libc::SYS_sendto => Ok(vec![[call.rsi, call.rdx]]),
        libc::SYS_recvfrom if takes(call.r10) => Ok(vec![[call.rsi, call.rdx]]),
        libc::SYS_readv | libc::SYS_writev => list([call.rsi, call.rdx]),
        libc::SYS_recvmsg | libc::SYS_sendmsg if takes(call.rdx) => {
            list(pair(call.rsi + std::mem::offset_of!(libc::msghdr, msg_iov) as u64)?)
        }
        _ => return Ok(Vec::new()),
    };
    let (mut bytes, mut done) = (vec![0; call.rax as usize], 0);
    for [address, room] in parts? {
        let end = bytes.len().min(done + room as usize);
        memory.read_exact_at(&mut bytes[done..end], address)?;
        done = end;
    }
    Ok(bytes)
}
