package com.hexmoor.testing.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws from a seeded random source. */
record RandomChoices(RandomGenerator source) {
    boolean drawChance(double probability) {
        return source.nextDouble() < probability;
    }

    /** Returns a uniform value in [minimum, maximum]. */
    int drawInt(int minimum, int maximum) {
        return source.nextInt(minimum, maximum + 1);
    }

    /** Returns a value in [minimum, maximum] whose logarithm is uniform, so that every magnitude is equally likely. */
    long drawLogUniform(long minimum, long maximum) {
        double value = minimum * Math.exp(source.nextDouble() * Math.log((maximum + 1.0) / minimum));
        return Math.clamp((long) value, minimum, maximum);
    }

    /** Returns 0 in half of the draws, and else up to maximum: a run without a feature finds bugs that it masks. */
    double drawRate(double maximum) {
        return source.nextBoolean() ? 0 : source.nextDouble(maximum);
    }

    <T> T pickElement(List<T> elements) {
        return elements.get(source.nextInt(elements.size()));
    }

    <T> List<T> shuffleElements(List<T> elements) {
        var shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, source);
        return shuffled;
    }
}
