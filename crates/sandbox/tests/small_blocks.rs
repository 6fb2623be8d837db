//! The choice of allocator holds for a whole process, so these tests have one to themselves.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

mod churn;

use std::thread;

#[derive(Clone)]
#[repr(align(256))]
struct Aligned(u8);

#[test]
fn blocks_keep_their_contents_between_allocators_and_go_back_to_the_system_when_freed() {
    let older = vec![0_u32];
    draftmesh_sandbox::use_quick_allocator();
    for mut block in [older, vec![0]] {
        let grow = move || {
            (1..100_000).for_each(|number| block.push(number));
            block
        };
        let mut block = thread::spawn(grow).join().unwrap();
        assert!(block.iter().copied().eq(0..100_000));
        block.truncate(3);
        block.shrink_to_fit();
        draftmesh_sandbox::return_freed_memory();
        assert_eq!(block, [0, 1, 2]);
    }
    for length in [1, 3, 100, 100_000] {
        drop(std::hint::black_box(vec![u8::MAX; length]));
        assert!(std::hint::black_box(vec![0_u8; length]).iter().all(|&byte| byte == 0));
        let aligned = std::hint::black_box(vec![Aligned(7); length]);
        assert!(aligned.as_ptr().is_aligned() && aligned[length - 1].0 == 7);
    }
    churn::assert_freed_memory_is_returned();
}

#[test]
fn the_allocator_does_not_deny_a_model_its_huge_pages() {
    let setting = |process: u32| {
        let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap();
        status.lines().find(|line| line.starts_with("THP_enabled")).map(str::to_owned)
    };
    assert_eq!(setting(std::process::id()), setting(std::os::unix::process::parent_id()));
}
