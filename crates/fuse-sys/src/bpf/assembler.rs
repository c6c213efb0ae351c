//! Putting an eBPF program together. The encoding is that of RFC 9669.

use std::os::fd::{AsFd, AsRawFd};

use self::Register::*;
use super::Field;

/// `R1` has the program's argument. A helper takes `R1` to `R5`, spoils them, and answers in `R0`.
#[derive(Clone, Copy)]
pub enum Register {
    R0,
    R1,
    R2,
    R3,
    R4,
    R6 = 6,
    R7,
    R8,
    R9,
    /// It points above the stack.
    Stack,
}

#[derive(Clone, Copy)]
pub enum Operand {
    Register(Register),
    Number(i32),
}

impl From<Register> for Operand {
    fn from(register: Register) -> Self {
        Self::Register(register)
    }
}

impl From<i32> for Operand {
    fn from(number: i32) -> Self {
        Self::Number(number)
    }
}

/// Comparisons are of unsigned numbers.
#[derive(Clone, Copy)]
pub enum Test {
    Is = 0x15,
    IsAtLeast = 0x35,
    HasAnyOf = 0x45,
    IsNot = 0x55,
    IsAtMost = 0xb5,
}

#[derive(Clone, Copy)]
pub enum Helper {
    MapLookup = 1,
    MapUpdate = 2,
    MapDelete = 3,
    CurrentPidTgid = 14,
    LoadPacketBytes = 26,
    CurrentTask = 35,
    MapPush = 87,
    ProbeReadKernel = 113,
}

/// An operation, its two registers, an offset and a value.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct Step(u8, u8, i16, i32);

/// A place to jump to.
#[derive(Clone, Copy)]
pub struct Label(usize);

#[derive(Default)]
pub struct Assembler {
    steps: Vec<Step>,
    places: Vec<Option<usize>>,
    jumps: Vec<(usize, Label)>,
}

impl Assembler {
    pub fn set(&mut self, to: Register, value: impl Into<Operand>) -> &mut Self {
        self.with_operand(0xb7, to, value)
    }

    pub fn add(&mut self, to: Register, value: impl Into<Operand>) -> &mut Self {
        self.with_operand(0x07, to, value)
    }

    pub fn and(&mut self, to: Register, value: impl Into<Operand>) -> &mut Self {
        self.with_operand(0x57, to, value)
    }

    pub fn shift_left(&mut self, to: Register, bits: u32) -> &mut Self {
        self.with_operand(0x67, to, bits as i32)
    }

    pub fn shift_right(&mut self, to: Register, bits: u32) -> &mut Self {
        self.with_operand(0x77, to, bits as i32)
    }

    pub fn shift_right_by(&mut self, to: Register, bits: Register) -> &mut Self {
        self.with_operand(0x77, to, bits)
    }

    /// Sets a register to the address of a place on the stack.
    pub fn point(&mut self, to: Register, place: i16) -> &mut Self {
        self.set(to, Stack).add(to, i32::from(place))
    }

    pub fn set_to_map(&mut self, to: Register, map: impl AsFd) -> &mut Self {
        const A_MAP: u8 = 1;
        self.step(0x18, to, A_MAP, 0, map.as_fd().as_raw_fd()).step(0, R0, 0, 0, 0)
    }

    pub fn load(&mut self, to: Register, (base, at): (Register, i16), size: usize) -> &mut Self {
        self.step(0x61 | width(size), to, base as u8, at, 0)
    }

    pub fn store(&mut self, (base, at): (Register, i16), from: Register, size: usize) -> &mut Self {
        self.step(0x63 | width(size), base, from as u8, at, 0)
    }

    /// Adds to the word at that address.
    pub fn add_atomically(&mut self, address: Register, value: Register) -> &mut Self {
        self.step(0xdb, address, value as u8, 0, 0)
    }

    pub fn call(&mut self, helper: Helper) -> &mut Self {
        self.step(0x85, R0, 0, 0, helper as i32)
    }

    /// `R0` points at the value of the key that is at this place on the stack, or is 0.
    pub fn look_up(&mut self, map: impl AsFd, key: i16) -> &mut Self {
        self.set_to_map(R1, map).point(R2, key).call(Helper::MapLookup)
    }

    /// `R0` is 0 unless the map has refused the entry.
    pub fn put(&mut self, map: impl AsFd, key: i16, value: i16) -> &mut Self {
        self.set_to_map(R1, map).point(R2, key).point(R3, value).set(R4, 0).call(Helper::MapUpdate)
    }

    pub fn remove(&mut self, map: impl AsFd, key: i16) -> &mut Self {
        self.set_to_map(R1, map).point(R2, key).call(Helper::MapDelete)
    }

    /// Reads a field of the kernel's, by way of the pointers before it. What cannot be read is 0. It uses
    /// the top word of the stack.
    pub fn fetch(&mut self, to: Register, mut from: Register, path: &[Field]) -> &mut Self {
        const TOP: i16 = -8;
        for field in path {
            self.set(R3, from).add(R3, field.offset).point(R1, TOP).set(R2, field.size as i32);
            self.call(Helper::ProbeReadKernel).load(to, (Stack, TOP), field.size);
            from = to;
        }
        self
    }

    pub fn exit(&mut self, value: impl Into<Operand>) -> &mut Self {
        self.set(R0, value).step(0x95, R0, 0, 0, 0)
    }

    pub fn labels<const N: usize>(&mut self) -> [Label; N] {
        std::array::from_fn(|_| {
            self.places.push(None);
            Label(self.places.len() - 1)
        })
    }

    /// Makes the label mean the next step.
    pub fn here(&mut self, label: Label) -> &mut Self {
        self.places[label.0] = Some(self.steps.len());
        self
    }

    pub fn jump(&mut self, to: Label) -> &mut Self {
        self.jumps.push((self.steps.len(), to));
        self.step(0x05, R0, 0, 0, 0)
    }

    pub fn jump_if(
        &mut self,
        left: Register,
        test: Test,
        right: impl Into<Operand>,
        to: Label,
    ) -> &mut Self {
        self.jumps.push((self.steps.len(), to));
        self.with_operand(test as u8, left, right)
    }

    pub(super) fn finish(mut self) -> Vec<Step> {
        for (from, label) in self.jumps {
            let to = self.places[label.0].expect("each label that is jumped to has been placed");
            self.steps[from].2 = to as i16 - from as i16 - 1;
        }
        self.steps
    }

    fn with_operand(&mut self, code: u8, to: Register, value: impl Into<Operand>) -> &mut Self {
        match value.into() {
            Operand::Register(from) => self.step(code | 0x08, to, from as u8, 0, 0),
            Operand::Number(number) => self.step(code, to, 0, 0, number),
        }
    }

    fn step(&mut self, code: u8, to: Register, from: u8, offset: i16, value: i32) -> &mut Self {
        let to = to as u8;
        let registers =
            if cfg!(target_endian = "little") { from << 4 | to } else { to << 4 | from };
        self.steps.push(Step(code, registers, offset, value));
        self
    }
}

fn width(size: usize) -> u8 {
    match size {
        1 => 0x10,
        2 => 0x08,
        4 => 0x00,
        8 => 0x18,
        _ => panic!("no register holds {size} bytes"),
    }
}
