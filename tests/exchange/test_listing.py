"""When a robot tells the others of its links."""

from driftmap.exchange.routing.listing import Listing, Lists
from driftmap.exchange.routing.routes import Routes


def test_a_minor_link_is_listed_at_once_when_the_way_round_it_goes():
    routes = Routes(0)
    listing = Listing(0, routes, Lists())
    routes.set_links(1, {0: 1, 2: 1})
    routes.set_links(2, {1: 1})
    assert listing.update({1: 1}, [], 0.0, 0.0)
    assert not listing.update({1: 1, 2: 1}, [], 1.0, 0.0)
    routes.set_links(2, {0: 1})
    assert listing.update({1: 1, 2: 1}, [], 2.0, 0.0)
