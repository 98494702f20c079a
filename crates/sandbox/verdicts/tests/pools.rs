//! Tests blocks from the `allocators` that a service declares.

mod common;

const ALLOCATORS: &str = "allocators = [{ function = 'pool_alloc', size = 2 }, \
    { function = 'pool_filled', size = 1 }, { function = 'pool_tagged', size = 2 }, \
    { function = 'rounded', size = 1 }]";

#[test]
fn a_block_from_a_pool_is_an_object_that_is_named_after_its_caller() {
    let dir = common::folder(include_str!("cases/pools.c"), &[]);
    common::configure(dir.path(), ALLOCATORS);
    let program = common::load(dir.path());
    let bugs = |shape: u8, at: i8| common::bugs(&program, &[shape, at as u8]);
    let fault = |request: &[u8]| program.explain(request).unwrap().remove(0);

    // The block may be in a pool on the heap or in a global, behind a header, large, recycled, or
    // rounded up.
    for shape in *b"abstlrmc" {
        let counts = [0, 9, 10].map(|at| bugs(shape, at).len());
        assert_eq!(counts, [0, 0, 1], "{}", shape as char);
    }
    assert_eq!([bugs(b'a', -1), bugs(b'a', 100), bugs(b's', 10)], [(); 3].map(|()| bugs(b'a', 10)));
    assert_ne!(bugs(b'a', 10), bugs(b'b', 10));
    assert!(fault(b"b\x0a").object.unwrap().starts_with("a block from second ("));

    // A block keeps what the allocator wrote in it, may be null, and is freed with its pool.
    assert_eq!([bugs(b'k', 1), bugs(b'k', 2), bugs(b'n', 0)].map(|it| it.len()), [0, 1, 0]);
    assert!(bugs(b'f', 0).is_empty());
    assert_eq!(fault(b"f\x01").kind, "heap-use-after-free");
}

#[test]
fn an_allocator_that_does_not_fit_its_declaration_is_refused() {
    for (allocator, advice) in [
        ("function = 'pool_aloc', size = 2", "Check its name"),
        ("function = 'pool_alloc', size = 1", "pool_alloc"),
        ("function = 'pool_alloc', size = 0", "must count arguments from 1"),
        ("function = 'first', size = 2", "first"),
        ("function = 'first', frees = 2", "first"),
        ("function = 'first', takes = 0", "must count arguments from 1"),
        ("function = 'pool_alloc'", "needs `size`, `bytes`, `frees` or `takes`"),
        ("function = 'pool_alloc', size = 2, bytes = 8", "both `size` and `bytes`"),
    ] {
        let dir = common::folder(include_str!("cases/pools.c"), &[]);
        common::configure(dir.path(), &format!("allocators = [{{ {allocator} }}]"));
        let refusal = cordon_sandbox::build(dir.path()).unwrap_err().to_string();
        assert!(refusal.contains(advice), "{refusal}");
    }
}

#[test]
fn a_build_names_an_unlisted_allocator_but_no_wrapper_of_malloc() {
    let (_, warnings) = common::load_server(
        r#"
        #include <netinet/in.h>
        #include <stdlib.h>
        #include <unistd.h>
        static char *next, *last;
        void *carve_alloc(size_t bytes) { char *block = next; return next += bytes, block; }
        void *checked_alloc(size_t bytes) { void *block = malloc(bytes); return last = block, block; }
        int main(void) {
            int listener = socket(AF_INET, SOCK_STREAM, 0);
            bind(listener, (void *)&(struct sockaddr_in){AF_INET, htons(7000)}, sizeof(struct sockaddr_in));
            listen(listener, 1);
            for (int client; (client = accept(listener, 0, 0)) >= 0; close(client))
                while (read(client, &(char){0}, 1) > 0) {}
        }"#,
    );
    assert!(warnings.contains("its own allocator (carve_alloc)"), "{warnings}");
}
