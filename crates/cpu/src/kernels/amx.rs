//! Intel's AMX tile instructions, for which stable Rust has no intrinsics.
//!
//! Few machines that run the tests have them. So the kernel that uses this file is tested
//! against a software model, and its test also runs these instructions wherever they exist.

#![expect(unsafe_code, reason = "the instructions are written in assembly")]

use std::arch::asm;
use std::arch::x86_64::__cpuid_count;
use std::marker::PhantomData;

use super::tiles::{TILE_ROW_BYTES, TILE_ROWS, Tiles};

/// Proof that this process may use the tile instructions.
#[derive(Clone, Copy, Debug)]
pub(super) struct Amx(());

/// The calling thread's tile registers. A thread must have only one of these at a time.
pub(super) struct Registers(PhantomData<*const ()>);

impl Amx {
    /// Asks Linux for permission, if the processor has the instructions. That is for the whole process.
    pub(super) fn request() -> Option<Self> {
        const AMX_TILE_AND_INT8: u32 = 0b11 << 24;
        const ARCH_REQ_XCOMP_PERM: libc::c_long = 0x1023;
        const XFEATURE_XTILEDATA: libc::c_long = 18;
        let exists = __cpuid_count(7, 0).edx & AMX_TILE_AND_INT8 == AMX_TILE_AND_INT8;
        // SAFETY: this request takes no pointer, and changes no memory.
        let ask = || unsafe {
            libc::syscall(libc::SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, XFEATURE_XTILEDATA)
        };
        (exists && ask() == 0).then_some(Self(()))
    }

    /// Gives all eight tiles their full size.
    pub(super) fn configure(self) -> Registers {
        // The palette's number is at byte 0, the lengths of rows at 16, and their counts at 48.
        let mut configuration = [0_u8; 64];
        configuration[0] = 1;
        for tile in 0..8 {
            configuration[16 + 2 * tile] = TILE_ROW_BYTES as u8;
            configuration[48 + tile] = TILE_ROWS as u8;
        }
        // SAFETY: the instruction exists, and reads these 64 bytes. The compiler uses no tile itself.
        unsafe { asm!("ldtilecfg [{}]", in(reg) &configuration, options(nostack, readonly)) };
        Registers(PhantomData)
    }
}

impl Tiles for Registers {
    #[inline(always)]
    fn zero<const TILE: usize>(&mut self) {
        // SAFETY: the tiles are configured, and nothing else changes.
        unsafe { asm!("tilezero tmm{}", const TILE, options(nostack, nomem)) };
    }

    #[inline(always)]
    fn load<const TILE: usize, const STRIDE: usize>(&mut self, bytes: &[u8]) {
        let rows = bytes[..const { span(STRIDE) }].as_ptr();
        // SAFETY: the tiles are configured, and the slice holds every row.
        unsafe {
            asm!("tileloadd tmm{}, [{} + {}]", const TILE, in(reg) rows, in(reg) STRIDE, options(nostack, readonly));
        }
    }

    #[inline(always)]
    fn store<const TILE: usize, const STRIDE: usize>(&mut self, bytes: &mut [u8]) {
        let rows = bytes[..const { span(STRIDE) }].as_mut_ptr();
        // SAFETY: the tiles are configured, and the slice holds every row.
        unsafe {
            asm!("tilestored [{} + {}], tmm{}", in(reg) rows, in(reg) STRIDE, const TILE, options(nostack));
        }
    }

    #[inline(always)]
    fn add_product<const SUMS: usize, const UNSIGNED: usize, const SIGNED: usize>(&mut self) {
        // SAFETY: the tiles are configured, and nothing else changes.
        unsafe {
            asm!("tdpbusd tmm{}, tmm{}, tmm{}", const SUMS, const UNSIGNED, const SIGNED, options(nostack, nomem));
        }
    }
}

/// Linux would otherwise save 8 KiB of tiles whenever it switches away from this thread.
impl Drop for Registers {
    fn drop(&mut self) {
        // SAFETY: the instruction exists, and changes only the tiles.
        unsafe { asm!("tilerelease", options(nostack, nomem)) };
    }
}

/// The bytes from a tile's first to its last, when its rows are `stride` bytes apart.
const fn span(stride: usize) -> usize {
    (TILE_ROWS - 1) * stride + TILE_ROW_BYTES
}
