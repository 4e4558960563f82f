# A new pin is used roughly, and then dropped

**Found by** `test_nor_do_more_new_closures_beside_them_displace_any`, in which one closure left the belief during a catch-up. We had blamed retirement and a relic. It failed without either.

**Cause.** A new pin's conditional came before the restated one of the next pin, whose older version reached back over it. The belief used it as a rough pin, which is meant for another life's pins.
When a second such pin came, the two were too rough together, and both went, with a closure that had been in use.

**Fix.** `early_pins` in `recovery/rough_pins.py`: a pin is not used roughly if only its own life's next conditional is missing. Its closures wait for that.

**Limit.** If the owner has restarted between the two conditionals, they look like two lives' work, and the pin may still be used roughly. We have not seen that lose anything.
