"""Runs the kernels of tables and sums once, in parts that can compile side by side."""

import numpy as np

from driftmap.engines.clustered.contract import Cover, Term
from driftmap.engines.clustered.sums.coverage import without_rows
from driftmap.engines.clustered.sums.holders import Holders
from driftmap.engines.clustered.sums.layout import laid_out
from driftmap.engines.clustered.sums.restating import share_of
from driftmap.engines.clustered.sums.shape import Shape
from driftmap.engines.clustered.wire import sums
from driftmap.engines.clustered.wire.coder import READING
from driftmap.engines.clustered.wire.packed_rows import pack, unpack
from driftmap.engines.clustered.wire.table_versions import NO_TABLES, code_tables
from driftmap.engines.clustered.wire.tables import WholeTable
from driftmap.gaussian.message import Gaussian


def run_tables() -> None:
    message = Gaussian(np.arange(3), 4.0 * np.eye(3, 2), 1e4 * np.eye(6), np.ones(6))
    share = share_of(0, Term(Cover(np.array([[0, 9]]), np.array([3]), 0.0), (message,)))
    Shape(sums.added([share, share]), 2, ()).near(message.landmarks)
    without_rows(share.account.ranges, share.account.rejected)


def run_account_coding() -> None:
    gains = sums.Version().after([]).gains
    gains.plus([gains])
    unpack(pack(np.zeros((1, 3), np.int64)))


def run_table_coding() -> None:
    code_tables(READING, NO_TABLES, NO_TABLES, b"")


def run_layout() -> None:
    laid_out(WholeTable.empty(), 2)
    Holders([]).are_one_body(Shape(sums.Share.empty(), 2, ()).informed)
