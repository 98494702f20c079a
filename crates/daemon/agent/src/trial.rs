//! Trial switches, read from a file that may change during a run.
#![allow(unsafe_code)]
use std::os::fd::AsRawFd;
static WORDS: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
    let Some(file) = std::env::var_os("CORDON_TRIAL").and_then(|it| std::fs::File::open(it).ok()) else { return 0 };
    unsafe { libc::mmap(std::ptr::null_mut(), 4096, libc::PROT_READ, libc::MAP_SHARED, file.as_raw_fd(), 0) as usize }
});
pub fn get(index: usize) -> i32 {
    if *WORDS == 0 { 0 } else { unsafe { (*WORDS as *const i32).add(index).read_volatile() } }
}
thread_local!(static NOW: std::cell::Cell<(i32, i32)> = const { std::cell::Cell::new((99, 0)) });
pub fn forget() { NOW.set((99, NOW.get().1)); }
pub fn has_slice() -> bool { NOW.get().1 != 0 }
pub fn set(nice: i32, slice_us: i32) {
    if NOW.replace((nice, slice_us)) != (nice, slice_us) {
        let attr: [u64; 6] = [48, 0, u64::from(nice as u32), slice_us as u64 * 1000, 0, 0];
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, attr.as_ptr(), 0) };
    }
}
pub fn raise() { if get(5) != 0 { crate::niceness::set_niceness(get(5)) } }
