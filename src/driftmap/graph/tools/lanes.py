"""Pointers, and arithmetic on eight numbers at once, for the innermost kernels.

Most vectors here have 6 to 30 entries. The compiler vectorises only longer loops, and on these an array's
slices and its tests for a negative index cost more than the arithmetic. LLVM maps the eight lanes to whatever
the processor has. Nothing here checks a bound.
"""

from collections.abc import Callable
from typing import Any, cast

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, register_model

from driftmap.graph.tools.kernel import inlined

LANES = 8
Pointer = Any  # Indexed like an array, but it has no length and no slices.
_VECTOR, _INT = ir.VectorType(ir.DoubleType(), LANES), ir.IntType(32)


class _LanesType(types.Type):
    pass


_lanes, _floats = _LanesType("lanes"), types.CPointer(types.float64)
register_model(_LanesType)(lambda manager, kind: models.PrimitiveModel(manager, kind, _VECTOR))


def _instruction(definition: Callable[..., Any]) -> Callable[..., Any]:
    """The definition takes its arguments' types, and returns its signature and what writes its code."""
    return cast(Callable[..., Any], intrinsic(definition))


def _repeated(builder: Any, value: Any) -> Any:
    empty = ir.Constant(ir.VectorType(value.type, LANES), None)
    first = builder.insert_element(empty, value, _INT(0))
    return builder.shuffle_vector(first, empty, ir.Constant(ir.VectorType(_INT, LANES), None))


def _call(builder: Any, name: str, result: Any, *arguments: Any, **options: Any) -> Any:
    kind = ir.FunctionType(result, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, kind, name), arguments, **options)


def _lanes_at(builder: Any, pointer: Any, offset: Any) -> Any:
    return builder.bitcast(builder.gep(pointer, [offset]), _VECTOR.as_pointer())


@_instruction
def at(_: Any, source: Any, offset: Any) -> Any:
    """A pointer to that item of a contiguous array, or that far on from another pointer.

    A function that makes one is compiled for short loops: they are neither unrolled nor vectorised.
    """

    def write(context: Any, builder: Any, _: Any, given: Any) -> Any:
        builder.function.attributes.add("optsize")
        start = context.make_array(source)(context, builder, given[0]).data if whole else given[0]
        return builder.gep(start, [given[1]])

    whole = isinstance(source, types.Array)
    return (
        None if whole and source.layout != "C" else (types.CPointer(source.dtype)(source, types.int64), write)
    )


@_instruction
def load(_: Any, pointer: Any, offset: Any) -> Any:
    def write(_: Any, builder: Any, __: Any, given: Any) -> Any:
        return builder.load(_lanes_at(builder, *given), align=8)

    return _lanes(_floats, types.int64), write


@_instruction
def load_before(_: Any, pointer: Any, offset: Any, end: Any) -> Any:
    """The lanes from `end` on are zeros, and their memory isn't touched."""

    def write(_: Any, builder: Any, __: Any, given: Any) -> Any:
        count = _repeated(builder, builder.trunc(builder.sub(given[2], given[1]), _INT))
        mask = builder.icmp_signed("<", ir.Constant(count.type, list(range(LANES))), count)
        place, zeros = _lanes_at(builder, *given[:2]), ir.Constant(_VECTOR, None)
        return _call(builder, "llvm.masked.load.v8f64.p0", _VECTOR, place, _INT(8), mask, zeros)

    return _lanes(_floats, types.int64, types.int64), write


@_instruction
def store(_: Any, pointer: Any, offset: Any, lanes: Any) -> Any:
    def write(_: Any, builder: Any, __: Any, given: Any) -> None:
        builder.store(given[2], _lanes_at(builder, *given[:2]), align=8)

    return types.void(_floats, types.int64, _lanes), write


@_instruction
def splat(_: Any, value: Any) -> Any:
    return _lanes(types.float64), lambda _, builder, __, given: _repeated(builder, given[0])


@_instruction
def plus_product(_: Any, total: Any, a: Any, b: Any) -> Any:
    def write(_: Any, builder: Any, __: Any, given: Any) -> Any:
        return _call(builder, "llvm.fmuladd.v8f64", _VECTOR, given[1], given[2], given[0])

    return _lanes(_lanes, _lanes, _lanes), write


@_instruction
def summed(_: Any, lanes: Any) -> Any:
    def write(_: Any, builder: Any, __: Any, given: Any) -> Any:
        zero = ir.DoubleType()(-0.0)
        return _call(builder, "llvm.vector.reduce.fadd.v8f64", zero.type, zero, *given, fastmath=("reassoc",))

    return types.float64(_lanes), write


@_instruction
def prefetch(_: Any, pointer: Any) -> Any:
    """Starts to bring that item into the cache. It needn't exist."""

    def write(_: Any, builder: Any, __: Any, given: Any) -> None:
        _call(builder, "llvm.prefetch.p0", ir.VoidType(), given[0], _INT(0), _INT(3), _INT(1))

    return types.void(pointer), write


@inlined
def fetch(source: Pointer, count: int) -> None:
    for i in range(0, count, LANES):
        prefetch(at(source, i))


@inlined
def padded(count: int) -> int:
    return (count + LANES - 1) & -LANES


@inlined
def wipe(target: Pointer, count: int) -> None:
    """Like the next, it may write up to seven items more."""
    for i in range(0, count, LANES):
        store(at(target, 0), i, splat(0.0))


@inlined
def copy(target: Pointer, source: Pointer, count: int) -> None:
    for i in range(0, count, LANES):
        store(at(target, 0), i, load(source, i))


@inlined
def product(a: Pointer, b: Pointer, count: int) -> float:
    total = splat(0.0)
    for i in range(0, count, LANES):
        total = plus_product(total, load_before(at(a, 0), i, count), load_before(b, i, count))
    return summed(total)


@inlined
def add_to_four(
    target: Pointer, sign: float, scales: Pointer, vectors: Pointer, shape: tuple[int, int, int]
) -> None:
    """target[r] += sign · Σ scales[k][r] · vectors[k], for four rows r. All three have rows of one stride.

    The shape is that stride, the number of vectors, and their size, which is a multiple of eight.
    """
    stride, count, size = shape
    for j in range(0, size, LANES):
        a = b = c = d = splat(0.0)
        for k in range(count):
            part, scale = load(vectors, k * stride + j), at(scales, k * stride)
            a, b = plus_product(a, splat(scale[0]), part), plus_product(b, splat(scale[1]), part)
            c, d = plus_product(c, splat(scale[2]), part), plus_product(d, splat(scale[3]), part)
        _add(target, j, sign, a)
        _add(target, stride + j, sign, b)
        _add(target, 2 * stride + j, sign, c)
        _add(target, 3 * stride + j, sign, d)


@inlined
def _add(target: Pointer, offset: int, scale: float, lanes: Any) -> None:
    store(target, offset, plus_product(load(target, offset), splat(scale), lanes))


@inlined
def finish_row(x: Pointer, offset: int, known: Any, scale: float) -> None:
    """x ← (x − known) · scale, the last step in solving for a row of a triangular system."""
    store(
        x, offset, plus_product(splat(0.0), splat(scale), plus_product(load(x, offset), splat(-1.0), known))
    )
