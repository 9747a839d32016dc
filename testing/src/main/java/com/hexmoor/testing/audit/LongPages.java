package com.hexmoor.testing.audit;

import java.util.ArrayList;
import java.util.List;

/** An unbounded array of longs, initially 0, that grows without copying. Not thread-safe. */
final class LongPages {
    private static final int PAGE_BITS = 15;
    private static final int OFFSET_MASK = (1 << PAGE_BITS) - 1;

    private final List<long[]> pages = new ArrayList<>();

    long get(long index) {
        long page = index >>> PAGE_BITS;
        return page < pages.size() ? pages.get((int) page)[(int) index & OFFSET_MASK] : 0;
    }

    void set(long index, long value) {
        int page = Math.toIntExact(index >>> PAGE_BITS);
        while (pages.size() <= page) {
            pages.add(new long[1 << PAGE_BITS]);
        }
        pages.get(page)[(int) index & OFFSET_MASK] = value;
    }
}
