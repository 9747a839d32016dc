package com.hexmoor.server.simulation;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/**
 * Marks a {@code @Test} that asserts a promise which a known issue breaks. The test runs, and passes only if it fails in
 * the expected way. JUnit Pioneer's equivalent reports the test as skipped, and cannot check the failure's message.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.Interceptor.class)
public @interface ExpectedFailure {
    /** A part of the expected AssertionError's message, such as the description given to AssertJ's {@code as}. */
    String value();

    /** Inverts the result of the annotated method. */
    final class Interceptor implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            expectFailure(
                    invocation::proceed,
                    method.getExecutable().getAnnotation(ExpectedFailure.class).value());
        }

        static void expectFailure(Executable test, String expectedMessage) throws Throwable {
            try {
                test.execute();
            } catch (AssertionError e) {
                if (String.valueOf(e.getMessage()).contains(expectedMessage)) {
                    return;
                }
                throw e;
            }
            throw new AssertionError(
                    "the test passed; remove @ExpectedFailure and the known issue from docs/known-issues.md");
        }
    }
}
