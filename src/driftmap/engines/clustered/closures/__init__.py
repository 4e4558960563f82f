"""Closures between summed poses, as two small letters and a term with η alone.

    owner                                          the robot whose pose it names
    its cavity and the measurement  --- ask --->   gates it, and keeps the message
    keeps the message               <-- answer --  the force, its cavity, its half of the gradient
    both halves, as one term

The term has no precision, so no density of cycles can shrink a variance. Each robot finds the forces on its
own poses from the messages that it keeps. If the answers change the owner's cavities, as in a crowd, it asks
again before it makes the terms. A later change is only restated, for the sake of the other robot's pose.
"""
