# Edges whose host withholds CPU time

## Problem

On real machines that lost a third or more of their CPU time, the new code had 2 to 6 points less deal reach than `219071b`, [in every pair of runs](scale-after-the-redesigns.md#second-answer).
