//! Calls the C library with generated arguments. The checks around those calls parse formats for themselves,
//! and must neither find a fault nor change a result.

mod common;

use common::Native;
use fastrand::Rng;

const SOURCE: &str = include_str!("cases/glibc.c");
const CALLS_OF_EACH: usize = 1000;

// Each list has the pieces of which an argument is made, separated by semicolons.
const NUMBERS: &str = "0;1;7;25;255;99999;4294967296;9223372036854775807;-;+;.; ;e;E-;e30;0x;fF;p-107;\
    inf;nan;(;);\u{e9}";
const LONG_NUMBERS: &str = "0;1;5;7;25;99999;4294967296;9223372036854775807;-;-3;.;.5;.1;e30;e-40;e400;\
    0x;fF;p-107;inf;nan";
const WORDS: &str = "a;b;ab;A;1;.;/;-;];[;*; ;:;\\;\u{e9}";
const SCANS: &str = "%d;%i;%u;%x;%o;%hhd;%ld;%2d;%f;%lf;%3lf;%s;%3s;%c;%2c;%[0-9];%[^.];%[]a-];%*d;\
    %n;%%; ;.;-;%ls;%1$d;%'d";
const PRINTED_TIMES: &str = "%a;%A;%b;%B;%c;%C;%d;%D;%e;%F;%g;%G;%h;%H;%I;%j;%k;%l;%m;%M;%n;%p;%P;%r;\
    %R;%s;%S;%t;%T;%u;%U;%V;%w;%W;%x;%X;%y;%Y;%z;%Z;%%; ;x;%-d;%_H;%0e;%^a;%Ey;%Od;%4d;%q";
const PARSED_TIMES: &str = "%a;%b;%C;%d;%e;%D;%F;%H;%I;%j;%m;%M;%n;%p;%R;%s;%S;%T;%u;%w;%y;%Y;%z;%Z;\
    %U;%V;%G;%Ey;%-d;%%; ;-;:";
const TIMES: &str = "1;2;03;12;31;59;2024;366;-;:;/; ;Fri;march;PM;+0130;Z;2024-03-01;10:20:30";
const PATTERNS: &str = "a;b;A;.;/;*;*;?;[ab];[!a];[a-c];[]a];[[:alpha:]];[[:digit:].];[;];\\;-;[\\]];\
    [^/];[[.a.]];[[:no:]]";
const EXPRESSIONS: &str = "a;b;ab;.;*;+;?;|;(;);(a|ab);(b*);\\(;\\);[ab];[^a];[[:alpha:]];^;$;{2};\
    {1,2};\\{2\\};\\w;\\b;\\1;[[.a.]];[;\\";
const ADDRESSES: &str = "::;::ffff:;:;1;0;a:;0:0:;1.2.3.4;10.;255;0x7f;.;%1;1:2:3:";

fn pieces(rng: &mut Rng, list: &str, most: usize) -> String {
    let list: Vec<_> = list.split(';').collect();
    (0..rng.usize(..=most)).map(|_| list[rng.usize(..list.len())]).collect()
}

/// Returns a format for printf, with one of these conversions.
fn conversion(rng: &mut Rng, letters: &str) -> String {
    let flags = pieces(rng, "-;+; ;#;0;'", 2);
    let [width, precision] = ["1;5;24", ".;.0;.1;.3;.17"].map(|list| pieces(rng, list, 1));
    let letter = rng.choice(letters.split(';').collect::<Vec<_>>()).unwrap();
    format!("<%{flags}{width}{precision}{letter}>")
}

/// Returns the format and the text for one call.
fn arguments(rng: &mut Rng, kind: &str) -> [String; 2] {
    let (format, texts) = match kind {
        "print_integer" => (conversion(rng, "d;i;u;o;x;X;hhd;hu;ld;llx;zu;c;lc;m;%;y"), NUMBERS),
        "print_real" => (conversion(rng, "f;F;e;E;g;G;a;A;lf"), NUMBERS),
        "print_long" => (conversion(rng, "Lf;LF;Le;LE;Lg;LG;llf"), LONG_NUMBERS),
        "long_number" => (pieces(rng, LONG_NUMBERS, 4), LONG_NUMBERS),
        "print_text" => (conversion(rng, "s"), WORDS),
        "print_wide" => (conversion(rng, "ls;S"), WORDS),
        "print_numbered" => {
            ("%1$d%2$d".to_string() + &pieces(rng, "%3$s;%2$x;%3$*1$s;%1$.*2$d;%%", 3), NUMBERS)
        }
        "scan" => (pieces(rng, SCANS, 4), NUMBERS),
        "format_time" => (pieces(rng, PRINTED_TIMES, 3), NUMBERS),
        "parse_time" => (pieces(rng, PARSED_TIMES, 3), TIMES),
        "number" => (pieces(rng, NUMBERS, 6), NUMBERS),
        "pattern" => (pieces(rng, PATTERNS, 4), WORDS),
        "expression" => (pieces(rng, EXPRESSIONS, 4), WORDS),
        "address" => ("x".repeat(rng.usize(..12)), ADDRESSES),
        _ => panic!("unknown kind {kind}"),
    };
    [format, pieces(rng, texts, 4)]
}

#[test]
fn every_call_gives_the_result_that_it_has_without_checks() {
    let dir = common::folder(SOURCE, &[]);
    let (program, native) = (common::load(dir.path()), Native::plain(dir.path()));
    let (mut rng, mut wrong) = (Rng::with_seed(1), Vec::new());
    for line in common::lines_with(SOURCE, "CALL(") {
        let call = SOURCE.lines().nth(usize::from(line) - 1).unwrap();
        let kind = call.split(['(', ',']).nth(1).unwrap();
        let requests = (0..CALLS_OF_EACH).map(|_| {
            let [format, text] = arguments(&mut rng, kind);
            [&[line], format!("{format}\0{text}\0").as_bytes()].concat()
        });
        let requests: Vec<_> = requests.collect();
        let (mut unchecked, mut differences) = (0, Vec::new());
        for (arguments, expected) in requests.iter().zip(native.lines(&requests)) {
            let request = [arguments, expected.as_bytes()].concat();
            let outcome = program.screen(&request).unwrap();
            unchecked += usize::from(outcome.is_unfinished());
            if !outcome.bugs.is_empty() {
                let faults = program.explain(&request).unwrap();
                differences.push(format!("{}: {faults:?}", request[1..].escape_ascii()));
            }
        }
        if !differences.is_empty() || unchecked > CALLS_OF_EACH / 10 {
            let (count, first) = (differences.len(), &differences[..differences.len().min(8)]);
            wrong.push(format!("line {line}: {unchecked} unchecked, {count} wrong: {first:#?}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}
