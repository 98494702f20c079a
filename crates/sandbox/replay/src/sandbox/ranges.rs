//! A short way to test a system call's number. The kernel compiles a filter each time that it is applied, and
//! `seccompiler` spends five instructions on each number.

use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JMP, BPF_LD, BPF_RET, c_long, seccomp_data};
use seccompiler::{BpfProgram, sock_filter};

const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;

/// The start of a filter. It returns `action` for these calls of x86-64, and falls through for anything else.
pub fn answering(calls: impl Iterator<Item = c_long>, action: u32) -> BpfProgram {
    let mut numbers: Vec<_> = calls.map(|call| call as u32).collect();
    numbers.sort();
    let ranges: Vec<_> = numbers.chunk_by(|one, next| one + 1 >= *next).collect();
    let load = |offset: usize| instruction(BPF_LD | BPF_ABS, offset as u32, 0, 0);
    // This is how many instructions lie between the latest range's and the last one.
    let mut left = 2 * ranges.len() + 1;
    let mut program = vec![
        load(std::mem::offset_of!(seccomp_data, arch)),
        instruction(BPF_JMP | BPF_JEQ, AUDIT_ARCH_X86_64, 0, left + 2),
        load(std::mem::offset_of!(seccomp_data, nr)),
    ];
    for range in ranges {
        left -= 2;
        program.push(instruction(BPF_JMP | BPF_JGT, range[range.len() - 1], 1, 0));
        program.push(instruction(BPF_JMP | BPF_JGE, range[0], left, left + 1));
    }
    program
        .extend([instruction(BPF_JMP | libc::BPF_JA, 1, 0, 0), instruction(BPF_RET, action, 0, 0)]);
    program
}

fn instruction(code: u32, k: u32, skip_if_true: usize, skip_if_false: usize) -> sock_filter {
    let [jt, jf] = [skip_if_true, skip_if_false]
        .map(|it| it.try_into().expect("the lists of calls are short"));
    sock_filter { code: code as u16, jt, jf, k }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `None` if the call falls through to the instruction after the last.
    fn run(program: &BpfProgram, architecture: u32, number: u32) -> Option<u32> {
        let (mut at, mut value) = (0, 0);
        while at != program.len() {
            let sock_filter { code, jt, jf, k } = program[at];
            let skip = |holds| usize::from(if holds { jt } else { jf });
            at += 1;
            match u32::from(code) {
                BPF_RET => return Some(k),
                code if code == BPF_LD | BPF_ABS => value = [number, architecture][k as usize / 4],
                code if code == BPF_JMP | BPF_JEQ => at += skip(value == k),
                code if code == BPF_JMP | BPF_JGT => at += skip(value > k),
                code if code == BPF_JMP | BPF_JGE => at += skip(value >= k),
                code if code == BPF_JMP | libc::BPF_JA => at += k as usize,
                code => panic!("unknown instruction {code}"),
            }
        }
        None
    }

    #[test]
    fn only_the_listed_calls_of_the_one_architecture_are_answered() {
        let (i386, x32) = (0x4000_0003, 1 << 30);
        for set in 0..1u32 << 10 {
            let is_listed = |number: &u32| set >> number & 1 == 1;
            let program = answering((0..10).rev().filter(is_listed).map(Into::into), 7);
            for number in 0..12 {
                assert_eq!(
                    run(&program, AUDIT_ARCH_X86_64, number),
                    is_listed(&number).then_some(7)
                );
                assert_eq!(run(&program, AUDIT_ARCH_X86_64, x32 | number), None);
                assert_eq!(run(&program, i386, number), None);
            }
        }
    }
}
