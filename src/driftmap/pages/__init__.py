"""The scripts that draw a map in a browser, and how a page is made of them."""
